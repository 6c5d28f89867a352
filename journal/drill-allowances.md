# What the drill's checker allows

The allowances in full. [checker.md](checker.md) and [tears.md](tears.md) say how they came about.

## Failovers and faults

A failover may undo offset commits from the last 5 s before the trouble began, and a reader may hand out already fetched
records for 10 s after a rejoin. A failover dismisses members, so each may go back once in a partition within 30 s of one. A member may also read again in the minute after a fault or failover, if it got no commit through for 30 s.
One on the classic protocol also may if it got none through since 10 s after a fault, a failover or a frozen region's rejoin, since Kafka's client gives up its
partitions when it loses its metadata. A follower may log one corrupt record of size 0 in a drill with a pause, if Kafka's own fetcher
truncated that partition on the follower's former leader in the 30 s before.

What a region's loss of power took from its disks need not be in its rejoin's report or its quarantine. It excuses each partition from the first offset that any replica lost, which leaves little of P6 checked in that step.

## Unclean elections

The only other allowances are for the writer's own unclean election. Before it, while all
brokers are down, the drill compares their disks. That gives each partition's **tear**: the offsets at which its replicas
differ, and the transactions that have a record or a marker there. Compaction may have removed those batches, so in a
compacted partition the replicas' lists of leader epochs count too, and so does any transaction that was under way then.

| Allowed | Only |
|---|---|
| A lost record | In the tear, and acknowledged between the first broker's stop and the election. If the standby had served it, it must be in its quarantine |
| A record at another offset, out of order or processed twice | If it was in flight then. At another offset, only if the history that acknowledged it was discarded or cut off |
| A skip, an offset out of range, or a member that goes back | Within the tear. In a partition without transactions, a skip only as far as the group had read in the discarded history |
| A re-read below a commit | From the tear's start on |
| A torn transaction, or an input without its result | In the partitions whose tear names that transaction. It must be whole in the others |
| A transaction that never ends, and hides those after it | If the tear names it, the log holds its first record, no flip has cut the log since, and its producer has committed nothing there since |
| A suffix that starts below the cut | At the tear, if the failover followed at once and kept nothing of the new history |

An election that is noted with `drill fault --unclean-election` has no disks to show, so only its time limits these.

On a busy machine the `unclean-elections` step outlasts the 60 s transaction timeout, and Kafka then fences some producers.
`no-fatal-error` excuses one `ProducerFencedException` or `InvalidTxnStateException` for a transaction if all of this holds:

- It began during the first election, before the new leaders were chosen, and its 60 s ended after the second had chosen them.
- One broker's log shows that broker starting within the second election, at least 3 s after those 60 s, and then rolling back that transactional ID for its timeout.
- Each election took under 60 s, and no flip, rejoin or other fault fell into the transaction.
- No record of it is visible outside a tear. P5's rules check it like any other.

## Growth

`no-growth` compares the medians of the second fifth of the flips, the last fifth, and those between. Both steps must rise by over half of the allowance.

| Measure | Allowance | What it is |
|---|---|---|
| `heap_kb`, `threads`, `files` | A tenth, plus 4 MB, 4 or 20 | Live heap, threads, and descriptors other than Kafka's segments |
| `snapshot_kb` | A tenth, plus 8 KB | The newest metadata snapshot. It swings with the recovery point, so its upper quartiles are compared |
| `metadata_kb` | A tenth, plus 2 KB | The same without the point, and without a failover's or a rejoin's report. What a piece of the point holds beyond its marks and lanes counts 64 times |
| `stray_pieces`, `marks` | 2 | Pieces beyond 64 or of an earlier generation, and marked partitions |
| `lanes`, `stuck_lanes` | 10, 2 | Lanes that are behind in any piece, and in 16 pieces or all |

## Every allowance of 0.6.0

A lossy failover may undo offset commits from the last 5 s before the trouble began, and a reader may hand out already fetched
records for 10 s after a rejoin. It also dismisses members, so each may go back once in a partition within 30 s of one. A member may also read again in the minute after a fault or failover, if it got no commit through for 30 s.
One on the classic protocol also may if it got none through since 10 s after a fault, a failover or a frozen region's rejoin, since Kafka's client gives up its
partitions when it loses its metadata. A fault of the witness or of one line does not count for that. A follower may log one corrupt record of size 0 in a drill with a pause, if Kafka's own fetcher
truncated that partition on the follower's former leader in the 30 s before.

What a region's loss of power took from its disks need not be in its rejoin's report or its quarantine. That is only what lies beyond the end of the replica that Kafka elects at the region's return, and `lost` must then be incomplete.

The only other allowances are for the writer's own unclean election. Before it, while all
brokers are down, the drill compares their disks. That gives each partition's **tear**: the offsets at which its replicas
differ, and the transactions that have a record or a marker there. Compaction may have removed those batches, so in a
compacted partition the replicas' lists of leader epochs count too, and so does any transaction that was under way then.

| Allowed | Only |
|---|---|
| A lost record | In the tear, and acknowledged between the first broker's stop and the election. If the standby had served it, it must be in its quarantine |
| A record at another offset, out of order or processed twice | If it was in flight then. At another offset, only if the history that acknowledged it was discarded or cut off |
| A skip, an offset out of range, or a member that goes back | Within the tear. In a partition without transactions, a skip only as far as the group had read in the discarded history |
| A re-read below a commit | From the tear's start on |
| A torn transaction, or an input without its result | In the partitions whose tear names that transaction. It must be whole in the others |
| A transaction that never ends, and hides those after it | If the tear names it, the log holds its first record, no flip has cut the log since, and its producer has committed nothing there since |
| A transaction of version 1 that fails after a lossless failover | With `OutOfOrderSequenceException`, in a partition where the tear took its producer's last acknowledged record |
| A cut-off record that only the old writer's quarantine has | If it was written in the tear after the election, and the new writer's copy ended within the tear |
| A suffix that starts below the cut | At the tear, if the failover followed at once and kept nothing of the new history |

An election that is noted with `drill fault --unclean-election` has no disks to show, so only its time limits these.

On a busy machine the `unclean-elections` step outlasts the 60 s transaction timeout, and Kafka then fences some producers.
`no-fatal-error` excuses one `ProducerFencedException` or `InvalidTxnStateException` for a transaction if all of this holds:

- It began during the first election, before the new leaders were chosen, and its 60 s ended after the second had chosen them.
- One broker's log shows that broker starting within the second election, at least 3 s after those 60 s, and then rolling back that transactional ID for its timeout.
- Each election took under 60 s, and no flip, rejoin or other fault fell into the transaction.
- No record of it is visible outside a tear. P5's rules check it like any other.

`no-growth` compares the medians of the second fifth of the flips, the last fifth, and those between. Both steps must rise by over half of the allowance.

| Measure | Allowance | What it is |
|---|---|---|
| `heap_kb`, `threads`, `files` | A tenth, plus 4 MB, 4 or 20 | Live heap, threads, and descriptors other than Kafka's segments |
| `snapshot_kb` | A tenth, plus 8 KB | The newest metadata snapshot. It swings with the recovery point, so its upper quartiles are compared |
| `metadata_kb` | A tenth, plus 2 KB | The same without the point, and without a failover's or a rejoin's report. What a piece of the point holds beyond its marks and lanes counts 64 times |
| `stray_pieces`, `marks` | 2 | Pieces beyond 64 or of an earlier generation, and marked partitions |
| `lanes`, `stuck_lanes` | 10, 2 | Lanes that are behind in any piece, and in 16 pieces or all |
