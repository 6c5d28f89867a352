# Share groups

## Problem

A share consumer stopped for good at a switchover, since the new writer answered its heartbeat with `GROUP_ID_NOT_FOUND`. Restarted, it began at the
log's end and skipped 1,283 records. Its progress lives in `__share_group_state`, which did not cross.

## Options

| Option | Verdict |
|---|---|
| A third shadow, of `__share_group_state` | Would carry each record's state. It needs its own place in the recovery point, its own cut and its own settling, and the topic may not exist on either side |
| Hook the leader's start of a share partition | The old writer's own state would win after a switch back, and lie beyond the cut after a rejoin |
| Copy each start offset into the group's coordinator as an ordinary offset, and hand it to Kafka's own reset after a flip | Chosen. Crossing, clamping, replacing at a rejoin and waiting for causes all come with it |

Share groups deliver at least once, so the price is within their contract: what was acknowledged beyond the start offset comes again.

With that in place the consumer joined the new writer's group, and still read nothing. Unlike other consumers it keeps a partition's leader, whatever the metadata says, until that leader refuses the
partition itself. The old writer had been hanging up, and now refuses.

After a switch back the consumer then read 4,000 records again. It reaches the leader before its heartbeat is refused, and the leader still had the group's state from this cluster's last turn.
So a leader now asks the coordinator before it serves a share group in a new generation, and drops what it has cached.

Kafka stores a start offset only with the first acknowledgement. Until then it is -1, and a reset to `latest` would skip on exactly the quiet partitions. So the coordinator asks the
leader, which has it in memory.

Whether a crossed offset has been handed over is written in its metadata, as the generation. Its place before or after the mark would not do, since a late cut writes it again.
