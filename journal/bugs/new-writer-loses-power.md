# A new writer that lost power in a switchover spoilt the old writer's coordinators

IDs: 0.5.0 K154
State: fixed
Found by: a model checking its record of clients' requests against the promises (find 25)

## How it showed

The new writer's region lost power as it was promoted. Its topics stayed closed, and the old writer's failover was called lossless. But three transactions stayed open for good,
six producers never committed again, two were fenced, and no recovery point advanced.

## Cause

The new coordinators waited 10 s for their short shadows, and then settled from them. The old writer's [stale shadows](../stale-shadows.md) were renewed from the result, so it gave up the only whole state.
Reading found a second way: power fails just after a sound settlement. That log is doubted, but a stale shadow has nothing that it lacks, and so vouched for it.

## Options

| Option | Finding, by reasoning |
|---|---|
| Keep the old shadow's earlier bands | They hold nothing of the link's IDs, and a first switchover has none |
| Settle, but do not describe the log to the old writer | The offsets log may be streaming already. And the wait for receipts degrades the link, which then serves the short state |
| A `SHORT` standing for the coordinator's log | The next comparison would find it whole |
| **Do not settle until the operator has chosen** (`ShortShadows`), and **let no stale shadow vouch** (`LastReplica`) | Chosen. Both show as `writer-short`, and end with a failover or `link accept-restore` |

The second rule also closes a coordinator whose only replica rebooted in those moments and lost nothing.

Release 0.5.0 had these rules only for synchronous links. An asynchronous one notes no stale shadows, so none of its shadows vouches until the rejoin has ended. Its old writer's failover is lossy, as ever.

## Test

`flips/new_writer_loses_power.py` has both moments and both choices. `flips/asynchronous_writer_loses_power.py` has the first moment and both choices. It reads the old writer's offset after failing over to it, since a rejoining cluster answers that its coordinator is loading.

It failed once, when the kill came before the standby had heard of the handover, and the random loss spared the offsets' shadow. Only the transactions' log was named, which was right.
Its second part now tears both shadows. That order of events was then forced once with a round trip of 900 ms, and passed.

It failed once more, for [another bug](emptied-log-never-settles.md). While looking for that, the second kill was forced to come before the news: the line hides it in both directions, and the case checks that.
Its line has no delay, so the kill had fallen anywhere up to the end of the promotion. Those moments are left to the asynchronous case and the drills.
