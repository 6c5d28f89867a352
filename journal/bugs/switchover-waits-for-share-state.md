# A share group's state without a leader made every switchover time out

State: fixed
IDs: 0.5.0 K86
Found by: a model reading the project's records

## How it showed

All writes paused for the whole timeout, and the writer reopened.

## Cause

The final point [waits for each share group's start offsets](new-share-group-left-behind.md).

## Fix

The writer gives up once that has failed twice while a partition of `__share_group_state` has no leader, which takes about 2 s. A refusal beforehand would also stop links whose groups do not use that partition.

## Test

`cases/groups/share_state_away_at_a_switchover.py`.

## Cost

By reading, not measured: none for a switchover that succeeds. One that would have outlasted an election of over 2 s is given up, and must be repeated.
