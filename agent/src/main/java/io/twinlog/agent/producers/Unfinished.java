package io.twinlog.agent.producers;

import java.util.Set;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.jspecify.annotations.Nullable;

/** A transaction that is open, or decided but without all its markers. */
record Unfinished(TransactionState state, Set<TopicPartition> partitions, long startMs, long nextProducerId) {
    /** Under the entry's lock. Null if it has no such transaction. */
    static @Nullable Unfinished of(TransactionMetadata kafkas) {
        return switch (kafkas.state()) {
            case ONGOING, PREPARE_COMMIT, PREPARE_ABORT ->
                new Unfinished(
                        kafkas.state(),
                        Set.copyOf(kafkas.topicPartitions()),
                        kafkas.txnStartTimestamp(),
                        kafkas.prepareNoTransit().nextProducerId());
            default -> null;
        };
    }

    boolean isDecided() {
        return state != TransactionState.ONGOING;
    }
}
