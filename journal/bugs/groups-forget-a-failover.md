# A coordinator forgot a failover, or that its old writer had rejoined

IDs: none; two leads from reading
State: fixed
Found by: a model reading the code of groups

## How it showed

- Two links, of which one failed over long ago. A group of the other had an offset without an epoch on the first one's topic, and was switched over. While `link alter` disarmed the first link, the group was served the old cut.
- By reading only: a cluster that took a switchover back no longer judged stale commits from before its own failover.

## Cause

An offset that crosses from a log that is still to be truncated must be lowered. "Still to be truncated" was read from the link's being disarmed, which it also is at each change.
And a promotion took the last failover from the other cluster's mark, which that cluster had never renewed.

## Fix

Each coordinator notes when the link is first armed after a failover. A promotion takes the later failover of both marks.

## Test

`cases/groups/groups_across_links.py` and `ClampTest`.

## Cost

With several links, one more write in each coordinator after a rejoin.
