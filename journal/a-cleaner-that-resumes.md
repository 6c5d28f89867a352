# A cleaner that resumes inside a segment

## Problem

A `chaos-small` drill (seed 5006) ended with a deleted key back on one replica of six. The first guess was a replica that had
missed the tombstone. It had not: it cleaned a range that held both the value (offset 207) and the tombstone (238), kept
the value, and later expired the tombstone.

That replica had been given an old disk. The disk had no compacted topic, but it had the cleaner's checkpoint, 61. The log was
fetched again with a first segment from 0 to 83, so the cleaner resumed inside a segment. The producer of the tombstone had aborted a
record at offset 40.

Kafka hands the cleaner all aborts of the segment in which it resumes, but the cleaner starts reading at the index entry before its
checkpoint. It never meets the marker of an earlier abort, so it leaves that producer's records out of its map of latest offsets until the
producer's next abort. The pass that copies records reads from the segment's start and keeps them. So a tombstone stays, removes
nothing, and expires.

The fault is stock Kafka's: `AbortRangeAdviceTest` shows it on a log without hooks. By Kafka's code, a full map, a truncation, or a
crash before the checkpoint is written can also leave the checkpoint inside a segment.

## Options

| Option | Why not, or why |
|---|---|
| Leave the checkpoint out of the drill's old disk | Hides one way in, and the copies can still differ |
| Resume at the segment's start | A segment with more keys than the map holds would never be passed |
| List only the aborts that end at or after the offset asked for | Chosen. One line in one hook, and no change for a range that begins with a segment |

A replica that has already kept such a value is not mended. `twinlog verify` finds it if that replica leads.
