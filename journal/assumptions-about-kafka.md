# What mirroring and the controller assume about Kafka

## The problem

The agent calls Kafka's internals, and the check at start proves only that each method exists. Locks, ordering and error codes had been read only where
a fault was suspected.

## Method

We decompiled Kafka 4.4.0 and 4.3.2, and read 43 hooks against 4.4.0, with the calls made from them: 5 of the broker, 11 of the controller, 3 for producer IDs,
20 of mirroring and 4 of the fence. For 4.3.2 we compared 23 classes of the log, the fetchers and the controller method by method, and looked at the differences that bear on a hook.
The hooks of the recovery point, groups and producers' sequences are not covered here.

Each mismatch got a unit test on Kafka's own classes. `TestBroker` builds a real replica manager, and the tests run its fetchers one step at a time.

## Mismatches

No drill had shown the first five. Each needs a rare state: a move between disks, an idle log, or a stop without the controller.

| The code assumed | Kafka does | What followed | Fix and test |
|---|---|---|---|
| A move to another log directory can be told of a truncation under the partition's lock | The mover takes its own lock first, then the partition's (`AbstractFetcherThread.processFetchRequest`) | A cut or rejoin during a move could deadlock the partition, and the broker's metadata with it | The mover's lock is taken first. `MovesTest` |
| The mover drops what its source dropped | It compares only epochs, when it next runs, and swaps the logs once their ends are equal (`Partition.runCallbackIfFutureReplicaCaughtUp`) | A log that was copied again could get its old records back | The other disk's log is truncated or emptied too. `MovesTest`, `FollowersTest` |
| Nothing fetches while `Partition.makeFollower` returns | It stops the last epoch's fetcher afterwards (`ReplicaManager.applyLocalFollowersDelta`) | A replica emptied for a note could take one more append at its old end, and lack all below it | The fetcher is stopped first. `FollowersTest` |
| A producer snapshot may be deleted at any time | It takes none at a clean stop if it remembers one at that offset, and after a clean stop without any it reads no producers (`UnifiedLog.rebuildProducerState`) | An idle log of one segment forgot its producers and open transactions at a restart | Kafka recounts its snapshots. `ProducerSnapshotsTest` |
| A stopping broker leads nothing | Without a controlled shutdown it still leads. It trims, flushes and closes each log in three steps, and marks the directory clean (`LogManager.shutdown`) | A mirrored append in between would be unsynced, and its epoch missing from the file, with no recovery | Mirroring changes no log once the broker is shutting down. `LeaderTest` |
| A torn answer costs a follower a log line | Zeros in a batch's offset, which has no checksum, fail the partition until its next leader epoch | A follower would leave the ISR | [The answer is dropped](answers-on-their-way.md#followers). `FollowersTest` |

For the deadlock, telling the mover after the lock is released would not do. A cut can replace one commit marker with one abort marker, so both logs end at the same offset,
and the mover would swap the commit back in.

The first fix left two narrow races, both found by reading. The mover was looked up just before the partition was locked, so one that began in between was not held.
And a replica that truncated as it was elected left the other disk to the mover's comparison of epochs. `MovesTest` stages both, and fails without the second fix.

| Option | Why not |
|---|---|
| Look the mover up again under the partition's lock | The look-up takes the manager's lock and each mover's, which is the reverse of Kafka's order |
| Note each truncation, and let the mover apply it before it swaps | The check would have to be inside the swap's own lock, and a crash would lose the note |
| Count the movers' starts, and try again if one started | Another hook |
| Check under the partition's lock that there is no second log, and otherwise take all three locks in Kafka's order | Chosen. Only a partition that is being moved waits for the manager |

An election runs inside Kafka's lock, so it takes the partition from its mover beforehand. Kafka hands it back after each change of metadata.

## Mismatches that stay

- Without an authorizer, `AuthHelper.partitionByAuthorized` skips the hooked method. A following listener then answers `ListOffsets`, `OffsetsForLeaderEpoch` and `DeleteGroups`
  for names outside its link. A stock client is refused one step earlier, at `Metadata` or `FindCoordinator`.

## Confirmed

| Promise | Assumption | Where in Kafka |
|---|---|---|
| P1 | A follower's append keeps offsets and epochs, allows gaps, and checks every batch before it writes one | `UnifiedLog.append`, `analyzeAndValidateRecords` |
| P1 | It skips batches above the given epoch, and all after them | `UnifiedLog.analyzeAndValidateRecords` |
| P1 | A fetch checks the last epoch under the partition's read lock, also after a wait, and records no position if it diverges | `Partition.fetchRecords`, `readRecords`, `DelayedFetch.onComplete` |
| P1 | A session's offset moves only for an answer that is sent, not for one that is measured or throttled | `IncrementalFetchContext`, `KafkaApis.handleFetchRequest` |
| P1 | An epoch missing from the file is rebuilt from the batches above the recovery point, which a flush moves | `LogSegment.recover`, `UnifiedLog.flush` |
| P1 | A truncation inside the active segment needs no pause of the cleaner | `LogManager.truncateTo` |
| P1 | A roll after a truncation also replaces an empty segment's file | `LocalLog.roll` |
| P1 | The cleaner stops at the segment that holds its limit, and cleans nothing if that is its checkpoint | `LogCleanerManager.calculateCleanableBytes`, `Cleaner.doClean` |
| P1 | Retention by time, size and log start all ask one method | `UnifiedLog.deletableSegments` |
| P1 | The loader leaves an unknown file in a log's folder alone | `LogLoader.load` |
| P2 | A client's append reaches one method, under the partition's read lock and with its epoch | `Partition.appendRecordsToLeader` |
| P2 | The first metadata comes after the request handlers exist, and before logs load or listeners open | `BrokerServer.startup`, `BrokerMetadataPublisher.onMetadataUpdate` |
| P2 | A partition record with a higher partition epoch keeps the ISR, the eligible replicas, a reassignment and the directories | `PartitionRegistration.toRecord`, `TopicDelta.localChanges` |
| P2 | A batch of the metadata log holds 10,000 records | `QuorumController.appendRecords` |
| P2 | A refusal fails one topic and leaves none of its records | `ReplicationControlManager.createTopics`, `createPartitions`, `deleteTopics` |
| P4 | A follower's append builds producer state, and only warns of a lower epoch | `ProducerAppendInfo.checkProducerEpoch`, `checkCoordinatorEpoch` |
| P4 | A used-up block of producer IDs gives a retriable error, and an idle ID may get a new producer ID | `RPCProducerIdManager.generateProducerId`, `TransactionMetadata.prepareProducerIdRotation` |
| P5 | In one append, all transactions begin before any ends, which is why the abort index needs its hook | `UnifiedLog.append`, `ProducerStateManager.lastStableOffset` |
| P6 | The epoch is recorded under the partition's write lock, after the log exists and its fetcher has stopped | `Partition.makeLeader`, `ReplicaManager.applyLocalLeadersDelta` |
| P6 | A follower with a new state object cannot rejoin the ISR on an earlier fetch | `Partition.isReplicaIsrEligible`, `Replica.resetReplicaState` |
| P6 | Every unclean election asks one of two hooked methods, except that of the last known leader once no replica is eligible | `ReplicationControlManager`, `PartitionChangeBuilder.canElectLastKnownLeader` |

Not read: logs that still hold batches from before Kafka 0.11, and metadata versions older than the release's own.

## Threads of a standby

A standby broker in the `chaos` drill grew from about 150 threads to between 400 and 600, and we suspected calls to a writer that it could not reach. On 2 x 3 brokers with 900
partitions, 24 s without the writer took one broker from 146 threads to 160. The failover took it to 501, of which 304 were `twinlog-save` and 32 `twinlog-repair`.
Each suffix has a thread while it [waits for the quarantine](flip-disk-work.md#saving-suffixes). The pools stop at 512 and 32, and a thread ends after an idle minute, so they stay as they are.
