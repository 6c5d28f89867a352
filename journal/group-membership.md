# When members cross, and which

## Problem

With offsets alone, running consumers rejoin after a switchover and re-read from their last commit. A new-protocol
heartbeat also gets `GROUP_ID_NOT_FOUND`, which is fatal in the Java client. Both were seen in the client experiments
that preceded the design. So members must cross. The options below were weighed from Kafka 4.4's coordinator code; only the
chosen one was built.

## When

1. **Replay membership into the standby's coordinator as it arrives.** Promotion would then have nothing to write. But
   Kafka starts a session timer for every member whenever a coordinator loads, so mirrored members would expire on the
   standby unless its timers were hooked. And "has members" would no longer tell a mirrored group from one that is live on
   the standby, so that would need durable bookkeeping for each group.
2. **Keep membership in the ledger, and write it at promotion.** Chosen. The standby has no mirrored member, so it has no
   timer to suppress, and any member it has is its own. The cost is one atomic write a group during the flip, pipelined
   within each coordinator.

The ledger keeps the latest record of each key in log order, which is what a compacted log holds, so Kafka's own replay
accepts it, and the ledger needs no knowledge of the record types. One field is not portable: a resolved pattern
subscription names a version of the writer's metadata. It is reset.

## Which, after a failover

The design said: clamp a commit without an epoch "while its member still dates from before the cut". Once members are
carried over they date from before the cut for ever, and such a group could never commit past it.

There is a second trap. A transaction can be acknowledged by the old writer and then fall outside the recovery point,
while its inputs survive. An application that keeps its partitions keeps its position too, and does not produce those
results again until something makes it abort.

Dismissing every member at a failover solves both, at the price of a rebalance for every group, on the path that the
flip time measures. So only two kinds are dismissed: groups that commit in transactions, and groups none of whose
offsets has an epoch. Kafka then refuses their stale commits as coming from unknown members. `ExactlyOnceIT` and `GroupsIT`
run both kinds of outcome.

Release 0.3.0 replaced that choice: see [dismissing members](dismissing-members.md).

## What failed

The first switchover on real clusters carried no member, though the first failover did. The old writer dismissed its
members as soon as it had handed over, and the standby, which was still fetching, mirrored the dismissal and installed
that. The old writer now waits until it has read the new writer's mark.

Each group was at first one atomic write, and 1,000 members did not fit in a batch. Nothing needed that: no group is served before the mark.

## What it costs

3,000 new-protocol groups with one member and 20 offsets each, on 2 x 3 brokers with 50 coordinators, went through three
switchovers, a failover and a restart, while the offsets logs were being compacted. All 60,000 offsets were there after
each, and each of the 3,000 members' next heartbeat was accepted. The settle phase took 280, 665, 513 and 378 ms. This was
one run, on a 32-core machine at a load average near 57 and without the optimising compiler, so it is no benchmark.

## A stall that looked like a group's

Now and then a running consumer read nothing more after a switchover, though it stayed a member. In a loop of switchovers
under `ExactlyOnceIT`'s load it happened at the third. The client's log showed a leader hint with the epoch to which the
old writer had just jumped, after which it discarded the new writer's lower epoch as stale. Once such hints were kept out
of late answers (`LateAnswers`), the same loop passed 12 switchovers with each result once and no Streams rebalance.

## Settling before the cuts

A switchover's coordinators used to wait for the cuts, to clamp offsets to them. A flip that loses nothing has nothing to clamp, so they now settle as soon as their broker sees the promotion, and the
driver's step finds them done. On 2 x 3 brokers with 48 partitions, 60 ms apart, on an idle 32-core machine, three runs each in turn; each figure is a run's median of six warm switchovers:

| Milliseconds | Before (cc4ca21) | After (8046387) |
|---|---|---|
| The settle phase | 23, 22, 27 | 16, 20, 13 |
| Write gap, all partitions | 287, 274, 279 | 267, 283, 266 |
| Flip time from the order | 487, 457, 508 | 482, 462, 458 |

Only the first is outside the noise. The phase also settles transactional IDs, which still starts after the cuts. Many groups were not tried.
