# `restore-topic` brought back the offsets of a deleted group

IDs: admin-1
State: fixed where the standby deletes first
Found by: a model testing the operator's tools

## How it showed

A group was deleted 70 s before its topic. The restored topic had its offset, 40.

## Cause

The deletion was dated by the last tombstone in each partition of the offsets log. A group that is alone there dated it by its own.

## Fix

The writer tells the standby that it still has the topic, and when. The kept copy stores that as `alive_ms`. The standby's own time would drop every offset if it heard late, or if its clock were ahead.

**Left:** a standby that hears only after the deletion, as on an asynchronous link, has no such time. And a removal in the topic's last minute still passes for the topic's, since brokers' clocks may differ.

## Test

`links/kept_copies_have_their_offsets.py` and `LastOffsetsTest` failed before. The latter has the expected failure.

## Cost

None.
