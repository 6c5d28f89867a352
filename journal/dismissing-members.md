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

Kafka's initial delay of 3 s would be added to each classic group, so it is skipped for five minutes. Release 0.3.0 waited for nobody. But a group that forms with its first member must form again with its second, and
the first hears of that only at its next heartbeat, 3 s on. That fits the drill's pipeline, whose last commit came 3.6 to 4.2 s after a failover that took 0.4 s. So the group now waits until it has as many members as it had, for 1.5 s at most, which is what a dead member costs.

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

We looked again, in `StreamsMembershipManager`. A heartbeat is the same before and during `unsubscribe`, and a thread meets its producer's error whenever it next writes or commits, which may be minutes after a broker gave it.
So any moment at which the fence arrives may be the wrong one. The window is absent only for a thread that holds no task, which leads back to the first option and its state stores. So `check` names these applications (`group_streams_protocol`).

## Members without an offset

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
skipped 74 of 150 records. Release 0.3.0 gave the first answer for the rest. The mistake was to look at each broker's answer alone: [a coordinator and a leader together](groups-without-offsets.md) know enough.

## The cut could still come before the dismissal

The drill's first run with librdkafka in the suite failed `no-record-skipped`, in `chaos-short` with seed 1. A group that was 19 s behind read offset 5,480, then 5,496, which was the cut, and a second later went back to its commit at 4,953.
It did so in four partitions, 0.2 to 0.7 s before it joined again. Its check of its position had been answered before its heartbeat. On a truncation librdkafka drops its buffer and seeks to the cut.
No record stayed unread, which is all that the earlier scripts looked at. But P3 also forbids reordering.

| Option | Verdict |
|---|---|
| Answer the check once the member has been dismissed | Exact, but the request names no group, and another broker is the coordinator. Not built |
| Delay every client's check | Java's is of its position, not of its buffer, and every failover would take seconds longer. Not built |
| Withhold the answer about an earlier generation for 5.5 s on each of librdkafka's connections | Chosen. It applies for five minutes after a failover |

That narrows the race and does not close it: a member whose heartbeats are further apart, or whose coordinator is away for longer, can still meet it. It costs such consumers up to 5.5 s at a failover.

The same run failed `clients-resume` for every librdkafka group at every flip. That was the checker, which required their reads and looked only at Java's. They stay behind on purpose, so they must now get past each cut by the end of the run, and are not timed.

## A kept member's first commit outlived its results

At-least-once Streams lost one result in the client matrix. It first commits 30 s after its start, and the region died after 28 s. So its group had no offset, the failover kept its member, and that member's first commit
was stored, since it lay below the cut. The result that it counted had been acknowledged and lost. The wrong guess was that only a commit past the cut can be stale.

Now any first commit of a kept member is refused, and nothing is stored. It joins again and finds no offset: `earliest` reads everything again, and `latest` is led back to its noted start. Storing that start instead would make `earliest` skip.
This needs a member that joins again when a commit is refused, which only the classic protocol's do, and the five minutes in which `latest` is led back. The other cases are open. They need the member to be dismissed at that commit.
