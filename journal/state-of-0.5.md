# What release 0.5.0 has, and what it still lacks

The product's code is that of 89b2fea9. The whole suite passed on a3241d3e, before the code for tiered topics was removed and three small mends went in. On the final code it failed 2 of 2,328 tests.

## To do first

1. Trace that failure of kafkajs; see the last table.
2. [The last check did not pass](last-check-0.5.md#on-the-final-code). Trace seeds 8001 and 8008, and run all of it again, two at a time. Too much was started at once, and the disk filled.
3. Run [the upgrade from 0.3.1](upgrade-from-0.3.1.md) again. It passed on 19e095a5, and has no verdict on the final code.
4. At 2 GB/s a default link [degrades](bugs/degrades-at-full-size.md) and [does not return](bugs/no-return-at-full-rate.md).
5. A new writer that loses power [can reopen below its cut](bugs/lost-below-the-cut.md). No mend of that loss was built.
6. Two [torn commits](bugs/hanging-at-a-lossless-failover.md), and [an untraced error](faster-transactions.md) of the faster transactions.
7. `RunbooksIT` runs only on an asynchronous link. With `--degrade-after never`, `check` does not say that writes wait.

Points 1, 2 and 4, and the loss in 5, have no expected failure.

## The rest of the last check

| What | Code | Result |
|---|---|---|
| The protocol's simulation, 3,000 seeds from 8,000,000; the log's, three series of 1,000 | Final | Passed |
| The demo from a fresh clone; an asynchronous `main-job` from the installed archive | Final | Passed |
| 167 outside scripts | Final | 87 passed, 14 failed, and the full disk spoilt 66 |
| 152 of them | 19e095a5 and 82246169 | 134 passed, and 18 failed |

| Scripts that failed | Why |
|---|---|
| `kept_position`, `lost_takeover`, `librdkafka_unclean_election`, three of Streams | They match known issues of a lossy failover or an unclean election |
| `backup_before_link`, `commits_without_epoch`, `commit_metadata`, `denial_only_on_the_standby`, `elected_then_deleted`, `purge_then_switchover` | Their author lists them as rejecting a right outcome, or missing their trigger. Not traced further |
| Four of permissions | They lack `--vouch-producers-restarted`. With it three passed, and the fourth once it ignored the new `standby-opens` |
| `restored_both`, `closed_partition_holds_group` | They fail alike on 0.3.1. The first passes if it follows the advice. The second's reader probably blocks in `position` |
| `denial_ends_when_topic_leaves`, on the final code only | A command timed out at a load of over 500 |

## Targets

Each has its verdict: [rate and cost](rate-targets.md), [flips on one machine](flip-targets.md) and [flips at full size](flips-at-full-size.md). Most are missed.

## Features

| Feature | What it lacks |
|---|---|
| [The standby as the last replica](last-replica.md) | The coordinators' logs are covered only by cases. A standby's loss of power and old producer IDs are partly modelled |
| [Topics that enter and leave](topics-enter-and-leave.md) | A change that also removes names still disarms for a moment |
| [Rehearsals](rehearsals.md) | Its start took 32 s with 1.2 GB and 39 s with 12. It has not run on separate machines |
| [Metrics](metrics-and-webhook.md), [Kubernetes](links-in-a-file.md) | The dashboard has not been opened in Grafana, and nothing has run in a container |
| [Tiered storage](tiered-storage.md) | It failed its drills, and was taken out |
| [Migration](migration.md) | At 60 ms it copies 0.9 to 2.4 times as fast as MirrorMaker 2, and from 2.8 it paused for 5.1 s |

## Structure

No package is in a cycle, `groups` and `mirror` have [rooms](rooms.md), [older releases are refused](oldest-peer.md), and [a newcomer](newcomers-reading.md) followed a write and a failover.

- A second hold of one API first threw. Several components then needed one each, so holds are now chained in the order that `RequestWays` gives. A hold that it does not list stops
  the broker at start, as does a second gate.
- `RequestWays` names classes in text, since most are private to their packages. It finds an interceptor's class through the lambda's nest host, which left over 90 registrations unchanged.
- Not done: an empty standby has 27 to 29 of our threads, and should have under 25.

## Commits that are in the history, but not in the code

They were merged with `-s ours`, so take them with `git cherry-pick`.

| Commit | What | Why it is left out |
|---|---|---|
| c7a9d1f8 | A mend of the suffix that was read | [Another](bugs/suffix-read-as-a-rejoin-begins.md) was chosen |
| c506ae77 | The other side of the timing of `WideWrites`, against 216aa392 | That timing was not run |
| ee3ba239 | Fewer threads on a standby | It has never run in a broker |
| 073dfbc6, 567adbeb | The scripts that timed the turn-round, a mass truncation and the mirror's cost | They are no part of the product |

## Whole runs of the suite that failed

| Commit | Failures | Cause |
|---|---|---|
| 3c759ee4 | `ProtocolSimulationTest`, `AwkwardTopicsIT`, `added_topics_are_not_torn.py` | A weakened rule that the pin made harmless; a test of the old rule for added topics; a mend that had not been merged |
| 833f0c30 | `DrillIT` | [A race in Kafka's consumer](bugs/poll-throws-at-an-election.md) |
| | `SecurityIT` | Its list of an operator's calls lacked a new one |
| | `replay/lossless_suffix.py`, `flips/needs_attention.py` | A real fault: a conflict between two changes to `Handover` was resolved by dropping the names of Flink's sinks from the report |
| 8429034e | `DeletedTopicsIT` | A real race: [a deletion just after a failover](bugs/deletion-just-after-a-failover.md) |
| 0de5a3b4 | `WritersDiskIT` | A real race: [an accepted restore skipped the shadows](bugs/accepted-restore-skips-shadows.md) |
| 4234688e | Four classes that use Kafka 4.3 | A call whose type differs there. `check-kafka` shows such a thing in two seconds |
| | `replay/start_during_the_rejoin.py` | A real race: [the rejoin outran a testimony](bugs/rejoin-outruns-a-testimony.md) |
| 7ac76ec4 | `links/restored_settings.py` | The case expired a topic before the standby had compared it, so it stayed closed. It now first requires that the topic is served; a second model read that change |
| 2ae0623f | `LinkDriverIT` | A real fault: with a short `--timeout`, a level standby was said not to catch up |
| | `LinkLifeIT`; `ReplicaCheckTest` and `ReplicaLogTest` | A test that did not know the metrics by topic; a change of the checker whose unit tests had not been run |
| 057312be | `logs/slowed_until_level.py`; the run was then stopped | A real fault, [since mended](bugs/slowed-in-vain.md) |
| 99cadfd2 | `groups/own_groups.py` | A real race, [since mended](bugs/new-share-group-left-behind.md) |
| | `links/deleted_at_a_point.py` | A real race, [since mended](bugs/write-slips-into-a-leaving-topic.md) |
| | `groups/share_acknowledgements.py` | Probably a race in its staging, since replaced |
| 35d0ff01 | `RunningClientsIT`, two tests of kafkajs | Not traced. Its producer ran out of retries on `NOT_LEADER_OR_FOLLOWER`. The test is unchanged |

Most tests that failed only at times [had found a race in the product](finding-races.md).
