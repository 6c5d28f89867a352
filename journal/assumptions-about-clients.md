# What clients do with our answers

## Problem

The errors that the agent gives were chosen by watching busy clients. A busy client hides mistakes: if one answer strands it, the next
request's error moves it. librdkafka's source had never been read.

## Method

We listed every answer that the agent makes or rewrites for a client, and read its handler in the Java client 4.4.0 (decompiled) and in
librdkafka 2.13.2. For Java 3.9 we read the handlers of EndTxn, AddOffsetsToTxn, SyncGroup and failed batches, in the source of 3.9.0-rc3. The
hooks on the two coordinators were read against Kafka 4.4.0, and the methods named below compared with 4.3.2. Scala inlines across Kafka's jars,
which would bypass a hook, so the server's classes were searched for the local variables that an inlined copy of a hooked method leaves. There were none.

Not read: the admin clients, share consumers, Kafka Streams above its consumer and producer, and the hooks of the recovery point on the log itself.

## What held

librdkafka's functions are given without `rd_kafka_`.

| Assumption | Kafka or the Java client | librdkafka |
|---|---|---|
| A write refused with `NOT_LEADER_OR_FOLLOWER` is sent again under the same numbers | `TransactionManager.canRetry` | `handle_Produce_error` |
| Java numbers anew after "out of order"; librdkafka dies of it | `canRetry` | `handle_idempotent_Produce_error` |
| librdkafka takes a stored batch as proof of those before it, and drains before it changes leader | | `handle_idempotent_Produce_success`, `idemp_drain_toppar` |
| A write's `TRANSACTION_ABORTABLE` is abortable, even where the code is unknown | `maybeTransitionToErrorState` | `handle_Produce_error` |
| So is that of transactional offsets | `TxnOffsetCommitHandler` | `txn_handle_TxnOffsetCommit` |
| `UNKNOWN_PRODUCER_ID` from AddPartitionsToTxn or a commit makes a version 1 producer abort and ask for an epoch | `abortableErrorIfPossible` | `txn_handle_AddPartitionsToTxn`, `txn_handle_EndTxn` |
| A producer takes any ID that InitProducerId or EndTxn gives, and starts its numbers again | `InitProducerIdHandler`, `EndTxnHandler` | `idemp_pid_update` |
| "Loading" and `CONCURRENT_TRANSACTIONS` are retried by transactional requests, and `NOT_COORDINATOR` brings a look-up | Each `TxnRequestHandler` | Each `txn_handle_*`, `idemp_request_pid_failed` |
| "Loading" is retried for a join, a commit and an offset fetch; a classic heartbeat never sees it | `AbstractCoordinator`, `ConsumerCoordinator`, `CommitRequestManager`, `GroupCoordinatorService.heartbeat` | `err_action`, `handle_OffsetCommit_error` |
| `UNKNOWN_MEMBER_ID` makes a member rejoin, where `GROUP_ID_NOT_FOUND` is fatal in Java | `onErrorResponse` of both heartbeat managers | `cgrp_handle_ConsumerGroupHeartbeat` |
| `UNSTABLE_OFFSET_COMMIT` makes a consumer wait | `OffsetFetchResponseHandler` | `handle_OffsetFetch` |
| A lower leader epoch is ignored, and none at all is taken | `Metadata.updateLatestMetadata` | `toppar_leader_update` |
| A refused check of a position is repeated | `OffsetsForLeaderEpochUtils.handleResponse` | `toppar_handle_OffsetForLeaderEpoch` |
| A lost fetch session brings a full request | `FetchSessionHandler.handleResponse` | It has no sessions |
| A commit's answer can still be changed once it is replicated | `CoordinatorWriteEvent.complete` | |
| Listing a group's offsets changes nothing; the timers' keys; `onLoaded` starts sessions | `deleteAllOffsets`, `GroupMetadataManager` | |
| Requests by topic ID have names when they reach the coordinator (4.4) | `KafkaApis` | |
| A marker's `UNSUPPORTED_FOR_MESSAGE_FORMAT` skips the partition, and `NOT_LEADER_OR_FOLLOWER` retries it | `TransactionMarkerRequestCompletionHandler` | |

## What did not

Each was staged, and its test failed without the change.

| Answer | What the client did | Now | Test |
|---|---|---|---|
| "Loading" to a SyncGroup during a flip | Java throws from `poll` (read, not run) | `REBALANCE_IN_PROGRESS` | `SessionsIT` |
| Kafka's own, to a zombie's InitProducerId at a closed entry | It was `UNKNOWN_SERVER_ERROR`, since the epochs look used up. librdkafka retries that for ever (read, not run) | `PRODUCER_FENCED` | `UnluckyProducersIT` |
| `UNKNOWN_PRODUCER_ID` to AddOffsetsToTxn | librdkafka aborts without a request and keeps its ID, so every transaction that begins with offsets failed | The request succeeds without effect, the offsets fail, and the abort gets that error | `RestingLibrdkafkaIT` |
| `NOT_COORDINATOR` to an OffsetFetch | librdkafka reports it, and never starts those partitions | The connection is closed, after which it retries | The same |
| A group coordinator with the old one's node ID | librdkafka kept the old address, unless a commit happened to be refused | See below | The same |
| Every other look-up of a transaction coordinator fails | librdkafka dropped its coordinator about once a second, flip or not | See below | The same |
| A transaction coordinator with the old one's node ID | librdkafka dialled the dead region for as long as we waited, 30 s | See below | The same, though not in every run |
| "Out of order" behind refused batches | librdkafka numbers them all anew, which repeats one that was stored but not acknowledged, as when a lease ends and returns (read, not run) | The connection is closed, so it starts from its first batch | `UnluckyProducersIT` |

### Equal node IDs

librdkafka changes a coordinator's address only when the ID changes or a look-up fails. But it looks up once more just after it has taken an address.

| Rule | Outcome |
|---|---|
| Fail every other look-up (0.2.0, producers only) | The extra look-up fails, and the cycle starts again. Busy producers got their work done in between, so no test saw it |
| Fail a connection's first, fourth, sixteenth and so on, once the link has flipped | Settles. But a producer takes the address from its own broker list, and an idle one never renews that: stuck in four runs of six |
| The same, but tell a producer of a node ID that no list has | Chosen. It forgets the coordinator and asks for the brokers |

The rule first applied to every client but Java's. One that dials anew for each look-up, as kafka-go does by its source, would never have got a coordinator.
So it now goes by the library's name.

kcat 1.7.1 exited at one of four switchovers with equal IDs. Its log shows librdkafka closing its own sockets when the node's address changed, and reporting that all brokers were down, which kcat takes as
fatal. Any answer that moves an ID does that. Giving one cluster's brokers aliases would not, but every leader hint, coordinator and admin request would have to be translated. So release 0.3.0 only warned.

"Any answer" was wrong. kcat's librdkafka 2.0.2 looks a listed broker up by its ID, and failing that by its address, and in the second case only renumbers the socket. So each cluster now has aliases of its own, and they are listed first: the old writer's
socket takes its alias, which frees the ID for the new writer's socket. That left two causes, both for members. That version counts a coordinator that it has given up as a broker that is down, so one more closed socket is enough.
We closed connections that came back, which only Java needs. And a coordinator's look-up could come before the metadata, and move the ID after all. librdkafka before 2.10 is now given its group's coordinator under the alias.

| One broker a side, six switchovers, six busy kcats and two idle ones | Exits |
|---|---|
| Release 0.3.0's answers | 29 |
| Aliases of their own, listed first | 0, but a member exited in another run, at the third switchover |
| And no closing | 0 among eight members. In `KcatIT` a member exited at the fourth switchover, at a load average of 225. That the look-up came first is inferred |
| And the coordinator's alias | None in `KcatIT` |

### A new epoch whose answer was lost

Seed 73109 of `chaos` fenced a version 1 producer that repeated InitProducerId at a new coordinator. Kafka tells such a repeat from a zombie by the last epoch,
which it does not store. In the log, a producer's own next epoch and a new instance's look alike.

| Option | Why not |
|---|---|
| Accept the epoch before the current one | That is just what a new instance leaves its zombie with |
| Make each such record ourselves, as for a new producer ID | A worker for each, and a second copy of Kafka's rules |
| Mark the record as Kafka serializes it, and give the last epoch back to the entry that is loaded | Chosen. Kafka still judges, as it would have without the move |

The mark is a start time, which the first use or a new instance erases. A failover reads it too. At a switchover an idle entry's own mark takes
that field, and making such producers abort would break the promise of a pause. We first left that case open. It needs only a spare bit of that mark, which earlier
releases ignore.

## Left as it is

- Java takes `POLICY_VIOLATION` as fatal from a coordinator, and librdkafka retries it from InitProducerId. Both mean a wrong setup, and the manual says so.
