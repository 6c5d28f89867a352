package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.producers.Marking;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.coordinator.transaction.TxnTransitMetadata;

/**
 * Stores that a producer took its next epoch itself, and was not fenced by a new instance. Kafka knows that only in memory,
 * so the next coordinator would fence a producer whose answer was lost and that asks again.
 */
public final class EpochBumps {
    /** Stands in for the start time, which Kafka overwrites when the epoch is first used or a new instance starts. */
    private static final long MARK = 0xA9L << 56;

    private EpochBumps() {}

    public static TxnTransitMetadata toStore(TxnTransitMetadata entry) {
        Broker broker = Broker.running();
        return broker == null || broker.links().isEmpty() ? entry : marked(entry);
    }

    /** A new instance leaves no last epoch. */
    static TxnTransitMetadata marked(TxnTransitMetadata entry) {
        if (entry.txnState() != TransactionState.EMPTY
                || entry.lastProducerEpoch() < 0
                || entry.lastProducerEpoch() + 1 != entry.producerEpoch()) {
            return entry;
        }
        return Owners.withTimes(entry, MARK, entry.txnLastUpdateTimestamp());
    }

    /** Only an entry that was read from a log can be. */
    static boolean isMarked(TransactionMetadata kafkas) {
        long start = kafkas.txnStartTimestamp();
        return start == MARK || (Marking.decode(start) != null && (start & Marking.UNHEARD_EPOCH) != 0);
    }

    /** Gives an entry back what the last coordinator knew, so that Kafka judges a repeat as that one would have. */
    static void recall(TransactionMetadata kafkas) {
        kafkas.inLock(() -> {
            if (isMarked(kafkas) && !kafkas.pendingTransitionInProgress()) {
                kafkas.setLastProducerEpoch((short) (kafkas.producerEpoch() - 1));
            }
            return kafkas;
        });
    }
}
