# `restore-topic` brought back the offsets of a deleted group

IDs: admin-1
State: fixed for deleted groups of the link; for offsets that are deleted alone, only where the standby deletes first
Found by: a model testing the operator's tools

## How it showed

A group was deleted 70 s before its topic. The restored topic had its offset, 40.

## Cause

The deletion was dated by the last tombstone in each partition of the offsets log. A group that is alone there dated it by its own.

## Fix

The writer tells the standby that it still has the topic, and when. The kept copy stores that as `alive_ms`. The standby's own time would drop every offset if it heard late, or if its clock were ahead.

A standby that hears only after the deletion, as on an asynchronous link, has no such time. And a removal in the topic's last minute passes for the topic's, since brokers' clocks may differ.

The plan was to date a group's removal better. But the log shows its cause without any clock: Kafka writes a deleted group's tombstone directly behind those of its offsets, and writes none when it removes a topic's offsets (`DeletedGroups`).
A change of protocol writes that tombstone too, so a run counts only if no record of the group follows it.

**Left:** the clocks still decide for offsets that are deleted without their group. They do for another link's groups too, since a standby removes its copy of a group with the last offset, whatever took that.

## Test

`links/kept_copies_have_their_offsets.py` and `LastOffsetsTest` failed before. The latter has the expected failure.

## Cost

The scan decodes each tombstone twice.
