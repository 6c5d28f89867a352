# Replaying once, and at 12,000 partitions

## Once, from either cluster

A failover cuts off copied records that lie beyond the recovery point. They go to the new writer's quarantine, and later to
the old writer's too, inside its suffix. Each cluster noted only its own replays, and the manual said to use one of them.
Two operators, or one on two days, could write a payment twice. After a drill's three failovers, 39 records were such twins.

| Option | Verdict |
|---|---|
| Search the writer's log for the replay header | Needs no note, but reads all that was written since the cut, and retention or compaction hides a replay |
| Keep the note as a group offset, in the replay's own transaction | Atomic and mirrored, but it expires, holds 4 KB and needs one more grant |
| Write each note to both clusters | The other one is dead just when the first replay is made |
| Ask the other cluster for its notes | Chosen |

Offsets do not prove that two ranges hold the same records, since a second failover can reuse them, so twins are compared by
offset, time and content. The other cluster need not answer while it has not rejoined: it has saved nothing yet.

## What each group had read

The failover's report names groups whose commits reached the standby beyond the cut. That misses the groups that matter most,
whose commits were lost with the records. Only the old writer knows those, and its rejoin overwrites them. So each
coordinator first asks the new writer for the cuts, and notes the offsets beyond them. Noting every offset would have needed
no call, but puts all 3,000 groups in a topic that is read whole.

## Speed

The first guess was that `status` or `verify` would be the slow one. Neither was. Seconds, for 12,000 partitions with one
replica and about 130,000 lost records, on 2 x 3 brokers on one 8-core machine, in three alternating runs:

| Command | Release 0.1.0 | After |
|---|---|---|
| `status` | 0.38, 0.46, 0.37 | 0.36, 0.44, 0.43 |
| `verify`, 67 MB | 1.0, 1.3, 1.0 | 0.9, 1.1, 1.2 |
| `quarantine export`, the first time | 32.7, 35.7, 32.2 | 2.6, 2.4, 3.8 |
| `quarantine list --by topic` | 28.3, 29.2, 12.7 | 0.7, 0.6, 0.7 |
| `quarantine replay`, 100 ranges | 3.8, 4.2, 4.2 | 1.7, 1.6, 1.7 |
| `quarantine replay --all` | Stopped after 200, tried once | 13.6, 12.2, 17.0 |
| `quarantine purge --all` | 52.8, 32.2, 58.2 | 7.6, 5.4, 5.5 |

Each range was handled alone, and reading its 5 KB piece made the broker fetch a megabyte. Now a piece is read as one batch,
16 calls run at a time, and 500 ranges share a transaction. Those changes were not timed apart.
