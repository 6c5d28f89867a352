package io.twinlog.agent.receipts;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.fence.TransactionRequest;
import io.twinlog.agent.network.Pipelining;
import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.ZeroLoss;
import io.twinlog.core.producers.Recent;
import io.twinlog.core.receipts.Receipt;
import io.twinlog.core.receipts.Waits.Need;
import io.twinlog.core.receipts.Waits.Outcome;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import kafka.coordinator.transaction.TransactionStateManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AddOffsetsToTxnResponse;
import org.apache.kafka.common.requests.AddPartitionsToTxnResponse;
import org.apache.kafka.common.requests.EndTxnRequest;
import org.apache.kafka.common.requests.EndTxnResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Holds a coordinator's answer to a commit until a failover would keep that commit. For a transaction that is when the
 * stored recovery point has passed the record that completes it. See journal/holding-commits.md.
 */
final class HeldCommits {
    /** Well within a client's request timeout and a member's session, since heartbeats are answered after it. */
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    /** Every client retries it, at the same coordinator first. */
    private static final short RETRY = Errors.COORDINATOR_LOAD_IN_PROGRESS.code();

    private static final int MAX_REMEMBERED = 100_000;
    private static final CompletableFuture<?> NOW = CompletableFuture.completedFuture(null);

    /** An ID's latest commit, of which Kafka forgets the partitions as its markers land. */
    private static final class Commit {
        final TransactionMetadata transaction;
        /** Null if it was decided elsewhere. */
        final @Nullable Set<String> topics;
        /** In the transaction log, an offset beyond the record that completes it. */
        volatile long end = Long.MAX_VALUE;

        Commit(TransactionMetadata transaction, @Nullable Set<String> topics) {
            this.transaction = transaction;
            this.topics = topics;
        }
    }

    /** @param end in the transaction log, an offset beyond the record that opens it */
    private record Start(TransactionMetadata transaction, long end) {}

    private final Broker broker;
    private final Ledgers ledgers;
    private final Loop wakes;
    private final Recent<String, Commit> commits = new Recent<>(MAX_REMEMBERED);
    private final Recent<String, Start> starts = new Recent<>(MAX_REMEMBERED);

    HeldCommits(Broker broker, Ledgers ledgers) {
        this.broker = broker;
        this.ledgers = ledgers;
        wakes = broker.threads().loop("commit-wakes");
        broker.requests().hold(ApiKeys.END_TXN, this::committed);
        broker.requests().hold(ApiKeys.ADD_PARTITIONS_TO_TXN, this::added);
        broker.requests().hold(ApiKeys.ADD_OFFSETS_TO_TXN, this::added);
        broker.requests().hold(ApiKeys.OFFSET_COMMIT, this::offsetsCommitted);
    }

    /** Runs under the transaction's lock, once the record of its new state is replicated. */
    void transitioned(TransactionMetadata transaction) {
        String id = transaction.transactionalId();
        if (transaction.state() == TransactionState.ONGOING) {
            commits.remove(id);
            return;
        }
        starts.remove(id);
        Commit commit = transaction.state() == TransactionState.COMPLETE_COMMIT ? commits.get(id) : null;
        if (commit != null && commit.end == Long.MAX_VALUE) {
            commit.end = ledgers.highWatermark(logOf(id));
        }
    }

    /**
     * Kafka wakes a log's followers after the next request that it handles. It completes a transaction outside any, so on a
     * quiet broker that record would wait half a second for them.
     */
    void coordinatorAppended(String topic) {
        if (topic.equals(Shadow.TRANSACTIONS.sourceTopic()) && !broker.links().isEmpty()) {
            wakes.execute(broker.server().replicaManager()::tryCompleteActions);
        }
    }

    private CompletableFuture<?> committed(Request request, AbstractResponse response) {
        var end = request.body(EndTxnRequest.class).data();
        var answer = ((EndTxnResponse) response).data();
        if (!end.committed() || answer.errorCode() != Errors.NONE.code() || !holdsAny()) {
            return NOW;
        }
        String id = end.transactionalId();
        Runnable retry = () -> answer.setErrorCode(RETRY);
        return withTransaction(id, retry, transaction -> {
            Commit commit = transaction.inLock(() -> commitOf(transaction));
            return await(
                    logOf(id),
                    link -> held -> selects(link, held, id, commit.topics),
                    receipt -> receipt.keepsCommit(end.producerId(), commit.end),
                    retry);
        });
    }

    /** Kafka answers a commit before it sends the markers, and a repeat only after they have landed. */
    private Commit commitOf(TransactionMetadata transaction) {
        String id = transaction.transactionalId();
        Commit commit = commits.get(id);
        if (commit != null && commit.transaction == transaction) {
            return commit;
        }
        boolean decided = transaction.state() == TransactionState.PREPARE_COMMIT;
        commit = new Commit(
                transaction,
                decided
                        ? transaction.topicPartitions().stream()
                                .map(TopicPartition::topic)
                                .collect(Collectors.toSet())
                        : null);
        commit.end = decided ? Long.MAX_VALUE : ledgers.highWatermark(logOf(id));
        commits.put(id, commit);
        return commit;
    }

    /** A coordinator is not told whose offsets a transaction holds. */
    private boolean selects(Link link, ZeroLoss held, String id, @Nullable Set<String> topics) {
        boolean mayBelong =
                broker.service(TransactionOwners.class).belongs(id, link).orElse(true);
        if (topics == null) {
            return held.selectsAny() && mayBelong;
        }
        return selectsTopic(link, held, topics)
                || (held.selectsGroups() && mayBelong && topics.contains(Shadow.OFFSETS.sourceTopic()));
    }

    private static boolean selectsTopic(Link link, ZeroLoss held, Collection<String> topics) {
        return topics.stream().anyMatch(topic -> link.spec().coversTopic(topic) && held.selectsTopic(topic));
    }

    /**
     * Under transaction version 1 a producer keeps its epoch, so a new writer that never heard of a transaction would take
     * its commit for a repeat of the one before. Version 2 sends neither of these requests.
     */
    private CompletableFuture<?> added(Request request, AbstractResponse response) {
        TransactionRequest added = holdsAny() ? TransactionRequest.of(request) : null;
        if (added == null || !response.errorCounts().containsKey(Errors.NONE)) {
            return NOW;
        }
        String group = request.body().data() instanceof AddOffsetsToTxnRequestData offsets ? offsets.groupId() : null;
        Runnable retry = () -> retryAdding(response);
        return withTransaction(added.id(), retry, transaction -> {
            long end = transaction.inLock(() -> startOf(transaction));
            return await(
                    logOf(added.id()),
                    link -> held ->
                            group == null ? selectsTopic(link, held, added.topics()) : selectsGroup(link, held, group),
                    receipt -> receipt.replicated() >= end,
                    retry);
        });
    }

    private long startOf(TransactionMetadata transaction) {
        String id = transaction.transactionalId();
        Start start = starts.get(id);
        if (start == null || start.transaction() != transaction || transaction.state() != TransactionState.ONGOING) {
            start = new Start(transaction, ledgers.highWatermark(logOf(id)));
            if (transaction.state() == TransactionState.ONGOING) {
                starts.put(id, start);
            }
        }
        return start.end();
    }

    private static void retryAdding(AbstractResponse response) {
        if (response instanceof AddOffsetsToTxnResponse offsets) {
            offsets.data().setErrorCode(RETRY);
        } else {
            ((AddPartitionsToTxnResponse) response)
                    .data()
                    .resultsByTopicV3AndBelow()
                    .forEach(topic ->
                            topic.resultsByPartition().forEach(partition -> partition.setPartitionErrorCode(RETRY)));
        }
    }

    private CompletableFuture<?> offsetsCommitted(Request request, AbstractResponse response) {
        String group = request.body(OffsetCommitRequest.class).data().groupId();
        if (!holdsAny() || group == null || !response.errorCounts().containsKey(Errors.NONE)) {
            return NOW;
        }
        TopicPartition log = new TopicPartition(
                Shadow.OFFSETS.sourceTopic(), broker.server().groupCoordinator().partitionFor(group));
        long end = ledgers.highWatermark(log);
        CompletableFuture<?> kept = await(
                log,
                link -> held -> selectsGroup(link, held, group),
                receipt -> receipt.kept() >= end,
                () -> ((OffsetCommitResponse) response)
                        .data().topics().stream()
                                .flatMap(topic -> topic.partitions().stream())
                                .filter(partition -> partition.errorCode() == Errors.NONE.code())
                                .forEach(partition -> partition.setErrorCode(RETRY)));
        if (!kept.isDone()) {
            // Commits would otherwise queue unread, and could be stored after those of the member's next connection.
            Pipelining.readPast(broker.requests().apis().requestChannel(), request);
        }
        return kept;
    }

    private static boolean selectsGroup(Link link, ZeroLoss held, String group) {
        return link.spec().coversGroup(group) && held.selectsGroup(group);
    }

    private boolean holdsAny() {
        for (Link link : broker.links()) {
            if (ledgers.held(link).selectsAny()) {
                return true;
            }
        }
        return false;
    }

    /** The coordinator may have moved since it answered. */
    private CompletableFuture<?> withTransaction(
            String id, Runnable retry, Function<TransactionMetadata, CompletableFuture<?>> hold) {
        TransactionMetadata transaction =
                transactions().getTransactionMetadata(id).orElse(null);
        if (transaction == null) {
            retry.run();
            return NOW;
        }
        return hold.apply(transaction);
    }

    /** Waits for each link that holds this answer. */
    private CompletableFuture<?> await(
            TopicPartition log, Function<Link, Predicate<ZeroLoss>> isHeld, Predicate<Receipt> isKept, Runnable retry) {
        List<CompletableFuture<?>> waits = new ArrayList<>();
        for (Link link : broker.links()) {
            Need need = new Need(isHeld.apply(link), isKept);
            if (need.isHeld().test(ledgers.held(link))) {
                waits.add(ledgers.await(link, log, need, TIMEOUT).thenAccept(outcome -> {
                    if (outcome != Outcome.RELEASED) {
                        retry.run();
                    }
                }));
            }
        }
        return CompletableFuture.allOf(waits.toArray(CompletableFuture[]::new));
    }

    private TopicPartition logOf(String id) {
        return new TopicPartition(
                Shadow.TRANSACTIONS.sourceTopic(), transactions().partitionFor(id));
    }

    private TransactionStateManager transactions() {
        return broker.server().transactionCoordinator().transactionManager();
    }
}
