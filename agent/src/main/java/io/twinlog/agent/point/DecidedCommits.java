package io.twinlog.agent.point;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.producers.Owners;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;

/** The commits that this coordinator has decided, and so may have acknowledged, but has not completed. */
final class DecidedCommits {
    /** For a decision that another broker's clock dated. */
    private static final long CLOCK_MARGIN_MS = 1000;

    private record Decision(TransactionMetadata transaction, List<TopicPartition> partitions, long sinceNanos) {}

    private final Coordinator coordinator;
    private final Map<String, Decision> decisions = new ConcurrentHashMap<>();

    DecidedCommits(Coordinator coordinator) {
        this.coordinator = coordinator;
    }

    /** Runs before Kafka answers the producer. */
    void transitioned(TransactionMetadata transaction) {
        if (transaction.state() == TransactionState.PREPARE_COMMIT) {
            add(transaction, 0);
        } else {
            decisions.remove(transaction.transactionalId());
        }
    }

    /** It was found decided when a coordinator loaded. */
    void resumed(TransactionMetadata transaction) {
        long updatedMs = transaction.txnLastUpdateTimestamp();
        long sinceMs = Owners.isMark(updatedMs) ? transaction.txnStartTimestamp() : updatedMs;
        add(transaction, Math.max(0, System.currentTimeMillis() - sinceMs) + CLOCK_MARGIN_MS);
    }

    /** The age of a link's oldest, rounded up; 0 if it has none. */
    long oldestMs(LinkView view, UUID link) {
        decisions.values().removeIf(decision -> !isCurrent(decision.transaction()));
        return decisions.values().stream()
                .filter(decision -> Coordinator.linksOf(
                                view,
                                decision.partitions(),
                                decision.transaction().txnLastUpdateTimestamp())
                        .contains(link))
                .mapToLong(decision -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - decision.sinceNanos()) + 1)
                .max()
                .orElse(0);
    }

    private void add(TransactionMetadata transaction, long ageMs) {
        decisions.put(
                transaction.transactionalId(),
                new Decision(
                        transaction,
                        transaction.inLock(() -> List.copyOf(transaction.topicPartitions())),
                        System.nanoTime() - TimeUnit.MILLISECONDS.toNanos(ageMs)));
    }

    private boolean isCurrent(TransactionMetadata transaction) {
        var now = coordinator.find(transaction.transactionalId());
        return now != null && now.transactionMetadata() == transaction;
    }
}
