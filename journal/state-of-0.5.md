# What release 0.5.0 has, and what it still lacks

Each linked entry ends with its own longer list.

## To mend first

1. [Members are lost at a switchover](bugs/members-lost-at-a-switchover.md) whose new driver dies. It failed one of the two last fresh drills.
2. [At full size the link degrades](bugs/degrades-at-full-size.md) after every switchover, and with no fault. The default protects far less there than it should.
3. A commit whose marker an unclean election took [can still be aborted in one partition](bugs/hanging-at-a-lossless-failover.md).
4. A failover just after `--abort-open-transactions` [is lossy](bugs/failover-just-after-a-switchover.md). With two links, an ID that alternates between them [might lose an open transaction](stale-shadows.md).
5. An offsets shadow that returns short after the open [leaves the report saying lossless](protection-states.md).
6. Finds 22 and 23 of the [independent check](independent-check-0.5.md): a librdkafka member that stopped, and a take-back that is not called lossless.

None of 1, 2, 3 and 6 has an expected failure. No asynchronous drill has run on this code.

## Losses

| Rule | State |
|---|---|
| [The standby is the last replica](last-replica.md) | Built. The coordinators' logs are covered only by cases |
| [Metadata that may be old](metadata-that-may-be-old.md) | Built for records and offsets. [A revoked user can still log in](bugs/restored-permissions.md) to a restored cluster |
| [Complete only on proof](complete-only-on-proof.md) | Built. A lossy rejoin's report can name a commit that survived |
| [Topics enter and leave at a point](topics-enter-and-leave.md) | Built. A change that also removes names still disarms for a moment, and its first copy blocks a switchover |
| [The witness's pin](pinning-the-witness.md); a standby that lost power; old producer IDs | Built, each with a weakened form that fails. The last two are partly modelled |
| [`readers-across-a-relink`](bugs/readers-across-a-relink.md) | Mended for stopped groups. An argument that the rest has no fix was refuted, and the entry has the untested one |
| [The manual's caveats](caveats-of-the-manual.md) | Each has a test, and two are mended |

Fifteen outside scripts failed on 0.3.1 for these bugs. On cfdb8f3b, 14 passed, once each. The other restores a backup from before the link without setting `link.id`.

## Synchronous links

They are the default. The eight drills that were chosen beforehand [have all passed](independent-check-0.5.md): five at once and three after a mend, on five different commits of an overloaded machine.
Of two more seeds on later code, one failed. No lossless failover lost an acknowledged record.

| Figure, at 60 ms | Now | Target |
|---|---|---|
| [A write's p99 over stock Kafka's](cost-of-a-synchronous-link.md), at 1,000 records a second | 88 to 96 ms | 75 |
| A transaction's | 607 to 775 ms | 240 |
| [From a switchover's open to the first write](turning-round.md), on 2 x 3 | 0.39 s, down from 1.29 | 0.2 |
| [A dead standby broker](a-dead-standby-broker.md), on 2 x 3: the stall; protected again | 1.2 s; up to 6.2 s | 1.5; 5 |
| [A switchover on 2 x 48](synchronous-on-separate-machines.md), at 100 MB/s | 6 to 13 s | About 1 |

Most of [the small cures of flips](small-cures-of-flips.md) have no test or timing of their own.

## Structure

No package is in a cycle, `groups` and `mirror` have [rooms](rooms.md), [older releases are refused](oldest-peer.md), and [a newcomer](newcomers-reading.md) followed a write and a failover.

- A second hold of one API first threw. Several components then needed one each, so holds are now chained in the order that `RequestWays` gives. A hold that it does not list stops
  the broker at start, as does a second gate.
- `RequestWays` names classes in text, since most are private to their packages. It finds an interceptor's class through the lambda's nest host, which left over 90 registrations unchanged.
- Not done: an empty standby has 27 to 29 of our threads, and should have under 25. `Aligner` has passed 500 lines.

The mixed rolling upgrade from 0.3.1 passed once, shortly before the mends of the endless truncation and the late testimony.

## Commits that are in the history, but not in the code

They were merged with `-s ours`, so take them with `git cherry-pick`.

| Commit | What | Why it is left out |
|---|---|---|
| aa653f92 and those before it | [Faster transactions](faster-transactions.md): a p99 of 262 ms, down from 709 | Two of six runs died of an error that is not traced, and no fault has been run |
| 0b1bdabd, ee3ba239 | Fewer threads on a standby | The second has never run in a broker |
| ba0e1cbc | The drill's figures as their targets define them | It has never run on processes |
| 073dfbc6 | The scripts that timed each step of the turn-round | They are no part of the product |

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

Most tests that failed only at times [had found a race in the product](finding-races.md).
