# A failover's cuts are on disk before it opens

## The problem

After a failover one region holds the records that two had confirmed, and the last 30 s of them only in memory. A loss of power then took 93 to 240 of 400 acknowledged records, in three runs of three.
The partitions reopened, [used those offsets again](bugs/lost-below-the-cut.md), and `lost` said 0.

## Options

| Option | Finding, by reasoning |
|---|---|
| Sync before each receipt | Every write would wait for disks, in both regions' good times |
| Sync after the opening | It shortens the window, but a failover that has said `lossless` could still lose |
| Each leader syncs inside its cut | Kafka may elect a follower after a loss of power, and the synced leader then truncates to it. A slow disk would also use up the cut's 2 s, and leave partitions pending |
| Only close a log that ends below its cut | No offset is used twice, but the records are gone if the old region is |
| **Every live broker syncs its replicas, after the cuts and the settlement, and a short log stays closed** | Chosen |

## What was built

`core.flip.DurableCuts` sends `SyncLogs` beside the lease wait, and again for late cuts. It covers the link's topics, the shadows and the coordinators' logs.
A broker that has made a cut is waited for until Kafka fences it. Any other is skipped once it is silent. One whose disks hang holds the failover until it is stopped, and the command says so.
A time limit would have opened logs that are on no disk.

The first form never synced a broker that it had skipped. A model that tested it made that one the last known leader at a loss of power, and the two synced replicas truncated from 200 records to its 90.
Such a broker now syncs by itself. And a closed leader below its cut serves no follower, since Kafka may elect one that never woke.

A writer also syncs, with nothing waiting for it, when it degrades, stops being armed, or loses its link. A switchover does not: its old writer is a standby at once, and a log in doubt is compared with that.

A leader whose log ends below its cut, and has no record of the new generation, stores `SHORT` and withdraws the verdict. No standby can vouch for it. An old writer that has those records keeps them through its rejoin, until the operator has chosen.
The verdict is left alone once the link has been protected again, since the standby then has the records, and `lost` would count what nobody was told of.

## Cost

A failover now takes as long as its slowest broker needs to sync, where that is longer than the lease wait. It was not measured at full size.
A log below its cut waits for `link accept-restore`, and so does the rejoin.

## Checks

The protocol's simulation has the invariant `CUT_IS_DURABLE`, and breaks it if a slow broker is taken to have synced. `flips/power_fails_after_the_failover.py`, `flips/broker_misses_the_sync.py` and `replay/lost_below_the_cut.py` run on processes.

## Left

A coordinator that settles after the opening is synced only if the promotion has other work left. Coordinators' logs have no cut, so a lone writer that loses their disks is not closed.
