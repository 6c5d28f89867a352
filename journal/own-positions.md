# Consumers that keep their own position

## Problem

A failover protects a member by [dismissing it](dismissing-members.md): the client drops its buffers and starts from the committed offset. A consumer that uses `assign()` cannot be dismissed. A group that has never
committed could be, but has nowhere to resume. Both have two faults:

- librdkafka checks the position of its *fetcher*. If that is past the cut, it seeks there and drops its queue, with every surviving record that the application had yet to take.
- Java checks the position of the *application*. If that is below the cut, the check passes, and a buffer that was fetched earlier is delivered whole. The position is then past the cut, and is not checked again.

## Why no answer helps

This is from the source of librdkafka 2.13.2 and Java 4.4.0. Such a client sends the leader an OffsetForLeaderEpoch with an epoch and no offset, and then fetches, with an offset and no epoch of its last record.
Nothing that it sends says how far the application has got. So two consumers that send the same bytes may stand at any two places below the cut, and one answer must serve both.

| Answer to the check | librdkafka | Java, with a buffer past the cut |
|---|---|---|
| The cut | Drops its queue, and skips | Delivers lost records, then skips new ones |
| An end `x` below the cut | Seeks to `x`, and skips if the application is below it | The same as above if the application is at or below `x`. Otherwise it seeks to `x` |
| The log's start | Skips nothing, and neither does Java. But every consumer that checks reads the whole log again, and each pipeline repeats its results | The same |
| No truncation | Delivers the lost records in its queue | As for the cut |
| No such epoch | Keeps its queue, and resets | Resets, to a place that the leader must choose as blindly as `x` |
| An error | Delivers its queue, and asks again | Asks again |

So each answer skips, delivers records that no longer exist, or repeats without bound.

The leader could still catch the first fetch past the cut, and answer "out of range" and then "the cut". That would turn the skip into a delivery of lost records. But that fetch is also what a dismissed member sends, on the same connection, when it
is later given the partition with a committed offset past the cut. Sending that one back would repeat an exactly-once pipeline's results. A new leader epoch makes the client show which it is, and for Java
[that is done](bugs/own-positions.md). librdkafka would then hear of the truncation, and drop its queue after all.

## Groups that have never committed

Dismissing them would empty their buffers. But under `latest` they would then skip their whole backlog below the cut, where today only a paused or lagging client skips. Sending them back to [where they began](groups-without-offsets.md) would
make a broadcast consumer read weeks again. So they keep their members, like consumers that assign.

## What `check` does

The standby sees both kinds in the writer's offsets log. It names a group whose members hold partitions and have no offset (`group_without_offset`), and one that has committed twice without members (`group_without_members`).
A consumer that assigns and never commits shows only in fetches, which look like a member's.

The cure is to subscribe and commit. Failing that, a Java consumer that unassigns a partition drops its buffer, where a pause keeps it. And librdkafka with `auto.offset.reset=error` does not seek: it delivers its queue and then reports the truncation.
With 100 surviving and 300 lost records in its queue, one run of 2.13.2 skipped 99 by default. With that setting and a seek to the cut it skipped none, and was given the 300. The Java remedy was not run.
