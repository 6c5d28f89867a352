# A failover dismisses members

## Problem

Release 0.2.1 kept a group's members at a failover if their commits had leader epochs, and trusted them to find the truncation. That held for the drill's
Java consumers and no others. librdkafka skipped 7,658 of 26,030 surviving records, a paused Java consumer skipped 300, a static member that had restarted
within the loss was fenced for good, and members that died with the region held their partitions for 45 s or more. A pipeline's position could also outlive
its lost output. Each of these is state from before the cut, and no answer to a fetch reaches all of it.

## Options

| Option | Verdict |
|---|---|
| Keep members unless the group lost something | The new writer cannot know. What lay beyond the cut is what it never heard of |
| Dismiss by client library | A guess from a name, and Java has the fault too |
| Dismiss every member | Cures all of the above. But a member with no commit falls to `auto.offset.reset`, which skips by default |
| Dismiss every group that has somewhere to resume | Chosen |

Kafka's initial delay of 3 s would be added to each classic group, so it is skipped for five minutes. Waiting until as many members have returned as there were was
considered: it saves a rebalance, but costs the whole delay whenever one has died.

A group that has never committed keeps its members. Giving them a short first session was the first plan. But a client takes up to `request.timeout.ms` (30 s) to leave a silent
region, and would be dismissed after all. So their sessions are shortened only when a newcomer joins, which is the only time that a dead member is in anyone's way.

With the scripts that showed the faults, one run each on one broker a side: librdkafka and the paused and busy Java consumers skipped nothing, and a dead member's replacement read 2.1 s after the
failover.

## Kafka Streams died of being told twice

`ExactlyOnceIT` failed once on a busy machine: a thread with `group.protocol=streams` died of "Consumer is not subscribed". The cause is a race in Kafka 4.4's client. A thread whose
producer is fenced unsubscribes and subscribes again. `unsubscribe` may wait 100 ms before it runs the revocation callback. A heartbeat that is fenced in that time ends the wait,
the callback runs in a later poll, and it clears the new subscription. On one cluster the two rarely meet. After a failover, the client's log showed them about 100 ms apart.

Thirty-two threads with equal backoffs did not show it in two runs: in the one that was logged, the heartbeats came first, which is safe. With the consumers' backoffs spread from 100 ms to 1 s (`StreamsThreadsIT`) the first
run did, and the log had "got fenced but it is already preparing to leave".

| Option | Verdict |
|---|---|
| Take the tasks away with an empty assignment, then fence | Has no race, but a clean revocation keeps state stores that count lost transactions |
| Never fence the heartbeat | An idle thread would never join again, nor redo what was lost |
| Hold the producer's error until the heartbeat is fenced | Another broker gives that error, and does not know the producer's group |
| Answer heartbeats with a retriable error for 5 s from the first, or from a refused commit | Chosen. A busy thread has left by then |

The first three were weighed by reasoning. The race remains for a producer that first reaches the new writer just as the 5 s end. Only the client can close that.

## What no answer can do

A member holds a partition, has never committed there, and is dismissed; or its whole group is newer than what crossed. It asks for its offset. The right answer is the
log's start if it is set to `earliest`, and about the cut if it is set to `latest`. No request carries that setting.

| Answer | What goes wrong |
|---|---|
| No offset, as Kafka gives | `latest` skips what was written between the open and its return |
| The cut | `earliest` skips the whole backlog |
| The log's start | `latest` processes days of payments again |
| No offset, and the leader answers "latest" with the cut for a while | The question comes on another connection and names no group. Streams and Connect ask the same to find a log's true end, and would stop short |
| An offset out of range, so that the leader knows the connection that then resets | A false offset reaches every tool and framework, and a client that waits for the log to reach it would never go on |
| Hold the partition's writes until the group is back | One idle consumer would lengthen every producer's outage |

These were weighed by reasoning. Only where the partition was empty at the cut do both settings agree, and there the promotion stores offset 0. That is the case that
skipped 74 of 150 records. For the rest the first answer stays, and `check` names the groups that it can see, with the two remedies.
