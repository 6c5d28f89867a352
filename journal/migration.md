# Migration from a Kafka without the agent

## The problem

A user had to upgrade production to Kafka 4.3 and restart it with the agent before trying anything, and could not leave a managed service at all.
The aim was a copy at the same offsets from Kafka 2.8 or later, and a cut-over that loses nothing acknowledged and leaves one writer.
[The manual](../docs/migration.md) says what it does. It works; one of its two targets for speed is missed, and the other is met from KRaft but only in some runs from ZooKeeper.

## A link, or a thing of its own

| Option | |
|---|---|
| A link of generation 0, with a foreign source behind `Sources.call` | The plan made for 0.3.1. Not built. The stream is now paced by the writer's agent, so `Feed` and `FetchStream` cannot talk to a stock broker. Every loop over the links (leases, points, receipts, permissions, readiness) would need to know one that has no peer |
| One record of its own in the metadata log | Built. No code of a link sees it |

The second needs one question answered in a few places, `LinkView#isMigrating`: in `Logs#isCopy` and `Logs#isMirrored` (no local epoch, no expiry, safe truncation), `Fence#admit`, `Admission#check` and `TopicGuard`.
It adds no hook. It shares `Leader`, `BatchHeaders`, `Lineage`, `MirrorTopics#plan`, the rules for inherited settings and for ACLs, and the ranges of producer IDs (`sync.Intake`).
Its fetch loop is its own (`Lane`, `Inflow`), so it is not quite "today's mirror". What that gives up: no quarantine for what the source's unclean election drops, no `history`, no metrics.

A copy gets a topic ID of its own. To copy again, the driver gives the topic a new one, and Kafka empties every replica, also an absent one. That replaces `Absences`, `Refills` and `ReplacedCopies`.
It costs the whole topic where a link would copy one partition.

## The fence

An earlier spike on 2.8, 3.9 and 4.4 found that `min.insync.replicas` stops nothing on the last two, and that `max.message.bytes=0` tears open transactions. So: ACLs and a limit of 78 bytes, then no open transaction, then 0.

- **Proof.** The plan was a write to a partition that does not exist. A login without Write is refused that whether or not the fence is there, and a super user never is. So each broker lists its own ACLs.
  With ZooKeeper a broker describes settings from ZooKeeper, so each leader is also sent a batch over the limit with a wrong checksum. That shows the limit only to a super user's login; for another, the ends are read again before the opening.
- **`allow.everyone.if.no.acl.found`.** No request shows it. A trial denial for nobody, on a topic that does not exist, shows whether a first ACL shuts others out. Only then are grants added.
- **Transactions.** `describeProducers` is not enough: a transaction whose writes were all refused is in no log, and still has markers to write. So the coordinators are asked too, on 2.8 by reading their log.
- **Ends** are the leader's log ends, asked for as the replica verification tool does. A write with `acks=1` lies above the high watermark.
- **The fence must not cross.** Each change of topics or ACLs names the version for which the source was read. A second migration knows the first one's fence by its mark.
- **Two drivers.** The source cannot refuse a stale one, so that one mends the fence once it finds itself overtaken. `CutoverTest` runs 2,000 seeds, and fails without the proof, the drain, the comparison or the mending.

## Wrong guesses

- A new leader of a copy first trusted no hole at all. The first drill that got as far killed the destination, the source compacted meanwhile, and the cut-over gave up and lifted its fence.
  Now the source's ends are stored with their time once a minute, and at the fence (`Migration.Level`). That drill's topic kept tombstones for one minute, and its kills last about half of that, so the drill now sets an hour as well.
- Three failures were the new tests' own: waiting for a lag of 0 under load, a third replica of a topic with two, and a first commit with too few brokers up.
  In a fourth the checker wanted the source to hold keys written after the cut-over.

## Found after it was on main

| By | What | Mend |
|---|---|---|
| The independent check | A loss of power 1 s after the opening took 166 records and 54 commits that the source had acknowledged, and tore 14 transactions. I had taken Kafka's own durability for enough | `SyncedCopies`, before the fence and again before the opening. Without it, `UnfencedSourceIT` finds a log that ends at 9 for 13 |
| `UnfencedSourceIT`, in its fifth run | A topic made anew was free here for one round, a reader had Kafka create it, and the migration stopped at that topic | Its copy is replaced in one change |
| A second model, by reading | An unforeseen failure skipped the timeout. One refused setting left all denials. `--source-gone` forgot the fence. A source that lost its metadata deleted every copy | Each mended, and all but the second tested. A migration of one topic still follows its deletion |
| The same | The fence misses some groups | The manual says to stop them |

## What was run

| Test | Source | Runs that passed |
|---|---|---|
| `MigrationDrillIT`: the drill's load and checker, an unclean election, a kill in each of the five steps | 2.8.2, ZooKeeper | 3 |
| The same, by `system-tests/by-hand/migration drills` | 3.9.1 and 4.4.0, KRaft | 2 each, before the mends above |
| `SecuredMigrationIT`: TLS, SCRAM, least privileges, timeout, abort, a second migration, then a link | 3.9.1, KRaft | 4 |
| `UnfencedSourceIT`: old formats, retention, a missed tombstone, a silent broker, growth | 2.8.2 | 2 |

The checker judges the cut-over as a switchover. It is spared three rules (members keep their place, open transactions go on, the rate), and the clients' errors between the order and their restart.
The unclean election is on a topic beside the drill's, which is compared byte for byte; the drill's topics have clean elections meanwhile. No system test was run against a weakened product.
Not run: 3.9 with ZooKeeper, a destination on Kafka 4.3 (it links), a tiered source, a managed service, a kill while lifting or aborting (the simulation has those),  and a restored source.

## Speed

One machine of 32 virtual cores, 3 + 3 brokers, three replicas. The backlog is the benchmark's: 6,000 MB of 5 KB records, lz4, on 600 Zipf partitions. Each answer is checked. Two rounds each, the first cold.
MirrorMaker 2 is running and has its topics. The source's send buffers are left to the kernel. Megabytes a second, before compression:

| Build | Round trip | MirrorMaker 2 | Migration, once its topics exist | With its start |
|---|---|---|---|---|
| Answers of 4 MiB | 0 ms | The run passed its limit of 270 s, on a busy host | | |
| | 60 ms | 602, 579 | 1,040, 960 | 564, 628 |
| Answers by share of the backlog, 1 to 32 MiB; first questions side by side | 0 ms | 286, 577 | 1,533, 1,360 | 879, 917 |
| | 60 ms | 644, 786 | 1,531, 1,105 | 816, 681 |

The target is twice MirrorMaker's rate. Once the topics exist, it is met at 0 ms and in one round of two at 60 ms. With the start, about 3 s of 7 or 8, it is missed.
The hottest partition has a ninth of the data, and at 4 MiB a round trip that was about all of the first build's time. What limits the second is not known. The two changes were timed together, and with the deferred epoch files below.

The pause, with 1,000 partitions in 50 topics, 100 groups and a transactional producer. It is the longest time from a partition's last acknowledgement on the source to its first on the destination, in one run each:

| Source | Round trip | At first | With deferred epoch files, and ACLs and limits side by side | `write_pause_ms` then |
|---|---|---|---|---|
| 4.4 | 0 ms | 1.7 s | Not run | |
| 4.4 | 60 ms | 3.4 s | 2.9 s | 2.7 s |
| 2.8 | 0 ms | Not run | 5.4 s | 7.2 s |
| 2.8 | 60 ms | 5.9 s | 4.0 s | 5.2 s |

`write_pause_ms` begins before the fence takes hold. On 2.8, fencing and sealing took 3.8 and 6.8 s of it. The likely cause is ZooKeeper's writes, one resource after another.

With the copies synced before they open, one run each: 1.5 and 3.1 s from 4.4 at 0 and 60 ms, 2.6 s from 3.9 at 60 ms, and 3.4 and 5.1 s from 2.8. The sync adds 0.15 to 0.35 s to `comparing`.

## What is left, in order

1. The copy rate at 60 ms. First see whether leaders or followers end last: a link's followers get larger fetches (`RestingCopies`), and these do not. Then send a lane's next request before appending.
2. The pause with ZooKeeper grows with the topics and groups. Prefixed ACLs would be fewer.
3. A stale driver's change stands until it mends it, and for good if it dies first. Before the opening, the last proof catches that. After it, only the report of growth does.
4. A super user's transaction of tiny records can begin between the drain and the seal. The cut-over then times out, and the transaction hangs on the source.
5. A topic that must be copied again behind the fence ends the cut-over, which must be ordered again. Copy one partition again, not its topic.
6. Metrics, `history`, and a way to open the copies when the source is lost.
