package io.twinlog.agent.migration;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.sync.Names;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.ListTransactionsOptions;
import org.apache.kafka.clients.admin.TransactionListing;
import org.apache.kafka.clients.admin.TransactionState;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.DescribeTransactionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.DescribeTransactionsRequest;
import org.apache.kafka.common.requests.DescribeTransactionsResponse;
import org.apache.kafka.common.resource.ResourceType;

/** Finds and aborts the source's unfinished transactions. For one thread. */
final class SourceTransactions implements AutoCloseable {
    private static final Set<TransactionState> UNFINISHED = EnumSet.of(
            TransactionState.ONGOING,
            TransactionState.PREPARE_ABORT,
            TransactionState.PREPARE_COMMIT,
            TransactionState.PREPARE_EPOCH_FENCE);

    private final SourceCluster source;
    private final TransactionLogTail tail;

    /** @param undecided false once only its markers are missing */
    record Unfinished(long producerId, long startMs, Set<TopicPartition> partitions, boolean undecided) {
        boolean isIn(Set<String> topics) {
            return partitions.stream().anyMatch(partition -> topics.contains(partition.topic()));
        }
    }

    private record InLog(TopicPartition partition, long producerId, long firstOffset) {
        @Override
        public String toString() {
            return "offset " + firstOffset + " of " + partition;
        }
    }

    SourceTransactions(SourceCluster source) {
        this.source = source;
        tail = new TransactionLogTail(source);
    }

    /**
     * The coordinators are asked as well as the logs: a transaction whose writes were all refused shows in no log, and still
     * has markers to write.
     */
    Map<String, Unfinished> open(Set<String> topics) {
        Map<String, Unfinished> unfinished = new TreeMap<>(ofCoordinators());
        unfinished.values().removeIf(transaction -> !transaction.isIn(topics));
        Map<String, Unfinished> undecided = new TreeMap<>(unfinished);
        undecided.values().removeIf(transaction -> !transaction.undecided());
        if (undecided.isEmpty() && !unfinished.isEmpty()) {
            throw new NoAnswer("the markers of " + Names.some(unfinished.keySet()) + " have yet to land");
        }
        Set<InLog> unlisted = undecided.isEmpty() ? inLogs(topics) : Set.of();
        if (!unlisted.isEmpty()) {
            throw new NoAnswer("no coordinator lists the transaction at "
                    + unlisted.iterator().next());
        }
        return undecided;
    }

    /** The IDs of those that are in none of the topics, and stay in one of these logs of offsets for longer than a moment. */
    Set<String> lastingOutside(Set<String> topics, Supplier<Set<TopicPartition>> logs) {
        Map<String, Unfinished> lasting = new TreeMap<>(ofCoordinators());
        lasting.values().removeIf(one -> one.isIn(topics) || !one.isIn(Set.of(Topic.GROUP_METADATA_TOPIC_NAME)));
        Set<TopicPartition> held = lasting.isEmpty() ? Set.of() : logs.get();
        lasting.values().removeIf(one -> Collections.disjoint(one.partitions(), held));
        if (!lasting.isEmpty()) {
            Attempts.awaitBriefly(() -> {
                lasting.entrySet().retainAll(ofCoordinators().entrySet());
                return lasting.isEmpty();
            });
        }
        return lasting.keySet();
    }

    /** Before the fence, since such a transaction would keep the source fenced until the time ran out. */
    void refuseHanging(Set<String> topics) {
        Set<InLog> unlisted = inLogs(topics);
        Set<Long> listed =
                ofCoordinators().values().stream().map(Unfinished::producerId).collect(Collectors.toSet());
        unlisted.removeIf(open -> listed.contains(open.producerId()));
        unlisted.retainAll(unlisted.isEmpty() ? Set.of() : inLogs(topics));
        if (!unlisted.isEmpty()) {
            throw new Refusal(
                    "No coordinator of the source lists the open transaction at "
                            + unlisted.iterator().next()
                            + "; let the login write every transactional ID, or if it hangs, abort it with kafka-transactions.sh.");
        }
    }

    /** Kafka lists only the IDs that the login may describe, and says nothing of the rest. */
    void refuseHidden(SourceAcls acls) {
        String log = Topic.TRANSACTION_STATE_TOPIC_NAME;
        if (source.layout(List.of(log)).errors().get(log) == Errors.UNKNOWN_TOPIC_OR_PARTITION || !listsThem()) {
            return;
        }
        var trial = new DescribeTransactionsRequest.Builder(
                new DescribeTransactionsRequestData().setTransactionalIds(acls.kinds(ResourceType.TRANSACTIONAL_ID)));
        DescribeTransactionsResponse answer = source.onAny(broker -> broker.call(trial, SourceCluster.TIMEOUT));
        List<String> hidden = answer.data().transactionStates().stream()
                .filter(id -> id.errorCode() == Errors.TRANSACTIONAL_ID_AUTHORIZATION_FAILED.code())
                .map(id -> id.transactionalId())
                .toList();
        if (!hidden.isEmpty()) {
            throw SourceFence.cannotFence(
                    "the login needs Write on every transactional ID, and cannot see names such as "
                            + Names.some(hidden));
        }
    }

    private boolean listsThem() {
        return source.onAny(broker -> broker.serves(ApiKeys.LIST_TRANSACTIONS, SourceCluster.TIMEOUT));
    }

    private Map<String, Unfinished> ofCoordinators() {
        if (!listsThem()) {
            return tail.unfinished();
        }
        List<String> ids =
                listed().stream().map(TransactionListing::transactionalId).toList();
        Map<String, Unfinished> unfinished = new HashMap<>();
        source.admin(
                        "describe its transactions",
                        admin -> admin.describeTransactions(ids).all())
                .forEach((id, now) -> {
                    if (UNFINISHED.contains(now.state())) {
                        unfinished.put(
                                id,
                                new Unfinished(
                                        now.producerId(),
                                        now.transactionStartTimeMs().orElse(-1),
                                        now.topicPartitions(),
                                        now.state() == TransactionState.ONGOING));
                    }
                });
        return unfinished;
    }

    private Collection<TransactionListing> listed() {
        try {
            return source.admin(
                    "list its transactions",
                    admin -> admin.listTransactions(new ListTransactionsOptions().filterStates(UNFINISHED))
                            .all());
        } catch (IllegalArgumentException brokersChanged) {
            // Kafka's client fails in this way when two answers name different brokers.
            throw new NoAnswer("the source did not list its transactions, since a broker was joining or leaving");
        }
    }

    private Set<InLog> inLogs(Set<String> topics) {
        List<TopicPartition> partitions = source.whole(topics).routes().stream()
                .map(SourceLayout.Route::name)
                .toList();
        Set<InLog> open = new HashSet<>();
        var logs = source.admin(
                "describe its producers",
                admin -> admin.describeProducers(partitions).all());
        for (var log : logs.entrySet()) {
            for (var producer : log.getValue().activeProducers()) {
                producer.currentTransactionStartOffset()
                        .ifPresent(offset -> open.add(new InLog(log.getKey(), producer.producerId(), offset)));
            }
        }
        return open;
    }

    void abort(Set<String> transactionalIds) {
        source.admin(
                "abort the transactions of " + Names.some(transactionalIds),
                admin -> admin.fenceProducers(transactionalIds).all());
    }

    @Override
    public void close() {
        tail.close();
    }
}
