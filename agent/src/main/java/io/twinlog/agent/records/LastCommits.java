package io.twinlog.agent.records;

import io.twinlog.core.call.Quarantined.CommitTimes;
import io.twinlog.core.link.LinkSpec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Reads from a coordinator's log which partitions each producer's last commits went to. A power failure takes a different
 * tail from every log, and only this shows that a transaction has lost all that it wrote to one of them.
 */
final class LastCommits {
    /** Only what was not yet on disk can be lost, so the end of the log is enough. */
    private static final int RECORDS = 200_000;

    private static final int PARTITIONS_A_PRODUCER = 1000;

    private final LinkSpec link;
    private final Map<Long, Map<String, Commit>> byProducer = new HashMap<>();

    /** By producer ID, the commit whose markers are being written. */
    private final Map<Long, Commit> unmarked = new HashMap<>();

    private static final class Commit {
        final int epoch;
        final boolean numbered;
        final long decidedMs;
        long markedMs = Long.MAX_VALUE;

        Commit(TransactionMetadata entry) {
            epoch = entry.producerEpoch();
            numbered = entry.clientTransactionVersion().supportsEpochBump();
            decidedMs = entry.txnLastUpdateTimestamp();
        }
    }

    LastCommits(UnifiedLog log, LinkSpec link) {
        this.link = link;
        Batches.scan(log, log.logEndOffset() - RECORDS, log.logEndOffset(), batch -> {
            for (Record record : batch) {
                if (record.hasKey()
                        && TransactionLog.read(record.key(), record.value())
                                instanceof TransactionLog.TxnRecord entry) {
                    note(entry.metadata(), record.timestamp());
                }
            }
        });
    }

    /** By topic-partition, the producer epoch of the last commit marker due there, in transaction version 2. */
    Map<String, Integer> epochs(long producerId) {
        return last(producerId, true, commit -> commit.epoch);
    }

    /** Version 1 gives its commits no number, so only their times can be matched with markers. */
    Map<String, CommitTimes> times(long producerId) {
        return last(producerId, false, commit -> new CommitTimes(commit.decidedMs, commit.markedMs));
    }

    private <T> Map<String, T> last(long producerId, boolean numbered, Function<Commit, T> value) {
        return byProducer.getOrDefault(producerId, Map.of()).entrySet().stream()
                .filter(last -> last.getValue().numbered == numbered)
                .collect(Collectors.toMap(Map.Entry::getKey, last -> value.apply(last.getValue())));
    }

    private void note(TransactionMetadata entry, long writtenMs) {
        Commit before = unmarked.remove(entry.producerId());
        if (before != null) {
            before.markedMs = writtenMs;
        }
        if (entry.state() != TransactionState.PREPARE_COMMIT) {
            return;
        }
        Commit commit = new Commit(entry);
        unmarked.put(entry.producerId(), commit);
        Map<String, Commit> last =
                byProducer.computeIfAbsent(entry.producerId(), first -> new LinkedHashMap<>(16, 1, true));
        entry.topicPartitions().stream()
                .filter(partition -> link.coversTopic(partition.topic()))
                .forEach(partition -> last.put(partition.toString(), commit));
        while (last.size() > PARTITIONS_A_PRODUCER) {
            last.remove(last.keySet().iterator().next());
        }
    }
}
