# Tiered topics, the second attempt

It is built, and off: links refuse tiered topics unless every node has `internal.tiered.topics=true`. [The manual](../docs/tiered-topics.md) has the behaviour, and [the contributors' page](../docs/contributing/tiered.md) the classes.

## The problem

At 2 GB/s a day is 170 TB, so large users tier their topics, and their archive had no standby. [The first attempt](tiered-storage.md) truncated inside the remote tier, and two of three fresh seeds failed.

## The rule

Upload only what no flip can truncate. In the rare other case, delete the partition's remote segments and copy it again. Such a reset costs a first copy: three days at 2 GB/s are 520 TB, with no failover meanwhile.
It takes two faults, or an unclean election, or a failover that undoes a `DeleteRecords`. The reading half of the first attempt came back; what mended truncated segments did not.

| Option | Why not |
|---|---|
| Truncate inside the remote tier | The first attempt |
| Limit uploads by the last stable offset alone, as compaction is | A copy without commits is then freed beyond the recovery point, and a cut after a restart must read it from the store. The limit is also the point's mark, and its stable offset |
| Leave the count of uploads to Kafka | Its metadata keeps an epoch's highest offset after the segments are deleted. After a reset it frees what it never uploaded: `KAFKA_COUNTS_DELETED_SEGMENTS` |
| Leave the writer's retention to Kafka, and only hold its deletions | By its source, `retention.bytes` counts the held segments below the start, and would expire as much again at each pass |
| Delete the segments first, and then empty the replicas | Readers would meet holes. Emptying first also reuses the steps of any other new copy |
| Let a new leader start its log at its first segment, as Kafka does | Lost metadata would pass for a deletion, and the standby would follow it |
| Refuse `unclean.leader.election.enable` | It is also how an operator opens a partition that a failover left closed. The standby resets instead |
| Delete a tiered topic without keeping it | One slip would delete both archives. It is refused until the topic has left its link |
| Weave the hooks always, and let them do nothing | A Kafka build that differs in them would stop nodes that never tier |

## What the tests found

The simulation runs Kafka's own upload, expiry and follower tasks, its `TierStateMachine` and its cache of remote metadata. Its first 900 seeds were worthless: a missing metric made every upload fail, and Kafka swallowed that.
A scene that would not fail showed it, and `uploads-go-on` now would.

| Found by | Fault | Mend |
|---|---|---|
| Reading | After a reset Kafka no longer drops a segment that lies within another from its index, and finds only the shorter | It is deleted before anything is freed past it |
| Simulation | A crash took a start back over records that were deleted before any upload, which left a hole | The epochs are written before such segments go |
| The scene of seed 8403 | Segments that an unclean election had left behind counted again after the rejoin, but Kafka's index had dropped some. I had thought that no reset was needed there | That is a reset. And a pass ends where it meets a stored segment |
| Simulation | A segment whose log began inside it has no epochs for its head. That head passed for any history's, and a new writer's fresh records expired with it | A segment begins where its epochs do |
| Simulation, and the case | The rejoin after a switchover read an idle log's last batch from the store | What is only remote counts as data |
| The case | **After a cluster's crash, every replica of an idle partition emptied itself.** I emptied a follower that was out of sync and had no local records, in case it had half joined. Kafka then elected it as the last known leader | A file marks a join that is under way. The simulation keeps its last replica in sync, and cannot show this |
| The drill | Expiry deleted the metadata of an upload that was under way | It waits for the pass |

Both bugs of the first attempt are scenes of `TieredSimulationTest`. Each fails with the rules taken out that replace that attempt's, and holds with them.

## The drill

The seeds were chosen before any run of them: **7401, 7402 and 7403**, with the profile `tiered`. Seeds 1 to 3 were trials, and each stopped at its first failover, where a transactional producer hung.
That was a fault of [calling clients](calling-clients-out-of-a-silent-region.md), since mended.

| Seed | Result |
|---|---|
| 7401 | **Failed,** on three logged errors and on `epochs-filed`. Every other rule held, over two lossless failovers, a lossy one, three rejoins and a switchover: 105,927 records, 456 replicas. Not run again |
| 7402 | **No result.** I stopped it after seven minutes, on an overloaded machine, as it waited for a wiped broker. A lossless and a lossy failover had ended, with their rejoins; the second took 68 s. Nothing was checked |
| 7403 | **Not run** |

- **The errors** were uploads whose segment a deletion or a reset took away meanwhile. They are now retried without an error. No finished drill has tried that.
- **`epochs-filed`** broke on one replica of Kafka's own `__remote_log_metadata`, as it did for [seed 8008](last-check-0.5.md) on another topic that is not linked. A leader lost power, and its log went back from 1966 to 1399.
  It came back with its own epoch, 4, filed at 1399. The new leader's epoch 4 ends later, so it saw no divergence, and fetched records of epoch 3. Kafka's cache then dropped "3 begins at 238" as conflicting.
  The records are the same everywhere. It is not mended, and was not tried on stock Kafka.

The case `archive_on_s3` has passed once, on the last build. Before that, it failed on the two faults that the table gives it, and on a missing warning. **In the next run, beside the whole suite, `check` again gave no `uploads-wait` within 90 s.** That is not traced, and may be the product or the case, which goes by the real disk's free share. It is in `by-hand`, unchanged, until that is mended.

## Left, worst first

1. **The drill has passed on no seed,** and the simulation has had only a few hundred. No independent attack, no separate machines, no secured sandbox, and no run on Kafka 4.3, whose hooks only fit. No rate or flip time was measured. The drill's store is a folder; only the case uses S3.
2. `check` names a broker that lacks the setting, but nothing stops it from leading, and controllers are not asked.
3. A writer's own unclean election or loss of power below its uploads is left to Kafka, apart from ending each read where the histories part. A reader can then miss an abort until the stale segment is deleted, and a replica that is elected with a note below its disk loses its producers.
4. A follower whose remote metadata lags behind a reset may free a segment too early. If it is elected before the upload, that is a hole, and another reset. The simulation's metadata never lags.
5. Nothing slows a copy whose own store is slower than the line, so its disks can fill. A suffix that is only remote must fit the quarantine's disks.
6. A copy with a hole is found within one of Kafka's passes, 30 s by default, and a failover before its reset opens it as it is.
7. A copy may lack the records of the writer's first remote segment if that could hold expired ones, since only a read of the store would tell.
8. A rehearsal's clone has only local segments. A topic that an old writer alone has is kept without its remote part. Moves between disks, share groups and migrations were not tried with tiering.
