# A late save put the new writer's records in place of the lost ones

IDs: none
State: fixed
Found by: a model testing the quarantine; staged again from a hint

## How it showed

During a rejoin, a partition's leader was paused for 12 s while it saved its suffix. Another replica saved it, and the log was truncated. Once the first broker was back, the export had
114 of the 1,200 lost records, and 2,400 of the new writer's. That took one of four runs; after a pause over 15 s the save fails instead.

## Cause

The broker went on copying by offset, from a log that it had meanwhile truncated and refilled as a follower. Its index entry then replaced the other's, with any replay's progress.

## Fix

After the copying, a save reads the index again, and the entry that is there stands. Without one, the log must still have the range's last offset under the same epoch (`RangeEnd`).
A save that waited for a thread does not begin once its broker no longer leads (`Leader.save`), and an entry that has not changed is not written again.

By reading, the index append itself could be held up until after a replay or a purge (0.5.0 K147). It now says how far its sender had read the index, and the index's leader voids it if the key was written since (`LateEntries`). A save that comes second removes its own pieces if it sees the other's entry. After a purge they stay on the disk, since an entry that is not seen is no proof.
`LateEntriesTest` has the rule. `by-hand/late_index_entry.py` holds the thread past a purge. Both fail with the rule taken out: the purged range is back.

## Test

`by-hand/late_save.py`, which is a race. `RangeEndTest` has the rule about the log.

## Cost

One more read of the index for each save. Saves that wait together share it.
