# Consumers that are not dismissed skip records, or results

IDs: K3, history-5, bgrp3-2, bgrp6-2, 0.5.0 K11, 0.5.0 K12, 0.5.0 K13, 0.5.0 K14; keeps-4, in a form of the fix
State: open after a lossy failover, for librdkafka, and for a Java consumer that has had no record of a partition and stays paused for five minutes
Found by: a model testing consumers and groups

## How it showed

With `assign()`, librdkafka skipped 799 surviving records, a paused Java consumer 300 new ones, and a pipeline left 30 of 100 inputs without a result.

## Cause

librdkafka checks its fetcher's position, and drops its whole queue at a truncation. Java checks the application's, and a paused consumer then delivers a buffer that reaches past the cut.
[No answer to that check](../own-positions.md) serves every client.

## Fix

A Java consumer that has passed a check with an old epoch next fetches at or below the cut, unless it has sought or had such a buffer. The leader refuses any other fetch on that connection, and asks for a new leader epoch (`OldBuffers`).
The client then checks its position again, and goes back only if its last record is lost. The same is done if the connection closes before a fetch.
At first a fetch that was held, and so seen twice, ended the doubt with no new epoch, and its consumer got nothing more (bgrp3-4, found by a model testing the fix).
Left over: it still delivers the lost records in its buffer. And it skips if it loses that connection and fetches on another within a quarter of a second; no case can stage that race reliably.

After a switch back, a closed connection raises the epoch only once in five minutes, lest a tool that checks idle groups' offsets cause elections without end.
A consumer that was paused through both flips, with `connections.max.idle.ms` at 8 s, met that limit and skipped 600 new records.
The limit now holds only for epochs that no failover has followed (`LastFailovers`). No earlier epoch is handed out with an offset, so such a tool checks none.

Java checks nothing while its position has no epoch, so it skipped where its buffer held the first records since its start or a seek (bgrp3-2, found by a model testing the fix).
That fetch is like the first of any consumer whose offset has no epoch. For five minutes after a failover, each of those now gets a new leader epoch too, if it lies past the cut, comes through a following listener,
and is not at an offset that its connection has just listed (`FirstFetches`). A consumer that stays paused for longer still skips. Without that limit, every such seek would cause an election until the next flip.
A service that sought again and again caused 143 elections, and the partition's mirror stood still for 37 s (bgrp6-2, found by a model testing the fix). Elections for refused fetches are now 3 s apart.

A gap in the offsets after the cut mended K3 in a trial. But the rejoin then kept 300 lost records while `check` passed, an idle group lagged by 2^33, and what it stores is permanent. It does nothing for history-5.

A second trial answered a position check with the offset that the client's group had at the failover, in place of the cut. The pipeline then went back, and made all 100 results. The other two consumers skipped as before.
It was not kept. A check names no group, so the trial read that from Java's default `client.id`, and librdkafka's clients all share theirs. A consumer that never commits has no such offset.
By reading, the pipeline still loses its results if it stops between its commit and its next poll, and a consumer with `auto.offset.reset=none` would fail at a sound position.

A third trial kept librdkafka's queue. It passed the check, answered the next fetch past the cut with "out of range", and the reset with the cut. A consumer at offset 1 then got all 800 surviving records, where it gets one today.
It was not kept, since it harmed two consumers that are right today. One that stood at the cut was given 300 lost records. One that paused and resumed among the lost records skipped 101 new ones.
All three send the leader the same requests until then. A fetch names no epoch of its last record, and a pipeline's fetch is sound, so nothing at the fetch helps history-5.

For long we held that refusing the pipeline's commit would not help, since its next one passes the same inputs. The mistake was to refuse only one.
On a following listener, every plain commit without a member is now refused until its connection has read the group's offsets (`OwnPositions`). The pipeline goes on making results, and its next start makes the lost ones.

To refuse all such commits would stop sound consumers after every reconnection, for ever. So the doubt is only about an offset that dates from the failover and lies below the cut, and ends with the first commit that is stored.
Where a group has no offset it lasts five minutes. A refusal is noted, and so outlasts the coordinator and later flips.
At first only the connection that had read the offsets was believed. A model testing the fix restarted a broker, and a sound consumer was refused 10 of 10 commits.
So a consumer's fetch of a doubted offset is noted too, with its principal, client ID and address.

At first the doubt ended with the next flip, which writes every offset again and replaces the cuts. Now an offset is still doubted if its commit's time is before the failover's, and the leader's epochs give the old cut.
A note for each such offset was rejected: thousands of groups would write theirs during the failover.

**Left:** a pipeline that first commits after five minutes, if all its commits were lost. After the next flip, one whose old writer's clock was ahead by more than the outage. And one that reads its offsets and does not go back, or whose namesake on the same host reads them.

The failover's runbook has the steps that keep these applications right.

## Test

`cases/groups/degraded_link_fails_over.py` has the pipelines, and failed for them before the fix. It has the next flip too. `by-hand/past_five_minutes.py` is expected to fail for what is left.
`cases/groups/paused_buffers.py`, which is expected to fail only for the lost records in the buffer, `by-hand/unopened_buffer.py` and `by-hand/paused_through_failback.py`.
`cases/groups/own_positions.py` is expected to fail, and so is `unopened_buffer.py` with `LATE=1`.

## Cost

A running `assign()` consumer that was behind the cut has its commits refused until it is restarted, also if it writes no results. So has a sound one that does not ask for stable offsets, and reconnects before its first commit there. `check` names them.

One more leader epoch for each partition in which such a consumer has an old buffer, seeks past the cut before it fetches, or closes. After switchovers alone, closing costs one in five minutes at most.
For five minutes after a failover, or a leader's restart in that generation, so does a Java consumer that starts past the cut from a seek or an offset without an epoch. It waits up to 3 s for that epoch, and so for the controller.
