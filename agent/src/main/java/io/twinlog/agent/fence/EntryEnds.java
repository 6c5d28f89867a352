package io.twinlog.agent.fence;

import io.twinlog.core.producers.Recent;
import java.util.function.LongSupplier;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;

/**
 * Knows where the transaction log ended when each entry was first answered from. A retry waits only for that. If it waited for
 * other producers' later records too, no transaction could begin or end while receipts take longer than an answer may wait.
 */
final class EntryEnds {
    private static final int MAX_REMEMBERED = 100_000;

    private record Version(
            int leaderEpoch,
            long producerId,
            short producerEpoch,
            TransactionState state,
            int partitions,
            long startMs,
            long updatedMs) {}

    private record Seen(Version version, long end) {}

    private final Recent<String, Seen> seen = new Recent<>(MAX_REMEMBERED);

    /** Kafka changes an entry only after it has appended the change, so the log's end is read last. */
    long of(TransactionMetadata entry, int leaderEpoch, LongSupplier logEnd) {
        Version now = entry.inLock(() -> new Version(
                leaderEpoch,
                entry.producerId(),
                entry.producerEpoch(),
                entry.state(),
                entry.topicPartitions().size(),
                entry.txnStartTimestamp(),
                entry.txnLastUpdateTimestamp()));
        Seen first = seen.get(entry.transactionalId());
        if (first == null || !first.version().equals(now)) {
            first = new Seen(now, logEnd.getAsLong());
            seen.put(entry.transactionalId(), first);
        }
        return first.end();
    }
}
