package io.twinlog.agent.records;

import io.twinlog.core.call.Quarantined.Producer;
import io.twinlog.core.link.LinkSpec;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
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

    private LastCommits() {}

    /** By producer ID and then topic-partition, the producer epoch of the last commit marker due there. */
    static Map<Long, Map<String, Integer>> of(UnifiedLog log, LinkSpec link) {
        Map<Long, Map<String, Integer>> commits = new HashMap<>();
        Batches.scan(log, log.logEndOffset() - RECORDS, log.logEndOffset(), batch -> {
            for (Record record : batch) {
                if (record.hasKey()
                        && TransactionLog.read(record.key(), record.value())
                                instanceof TransactionLog.TxnRecord entry) {
                    note(entry.metadata(), link, commits);
                }
            }
        });
        return commits;
    }

    /** The older transaction protocol gives its commits no number by which a marker could be matched. */
    private static void note(TransactionMetadata entry, LinkSpec link, Map<Long, Map<String, Integer>> commits) {
        if (entry.state() != TransactionState.PREPARE_COMMIT) {
            return;
        }
        int epoch = entry.clientTransactionVersion().supportsEpochBump() ? entry.producerEpoch() : -1;
        Map<String, Integer> last =
                commits.computeIfAbsent(entry.producerId(), first -> new LinkedHashMap<>(16, 1, true));
        entry.topicPartitions().stream()
                .filter(partition -> link.coversTopic(partition.topic()))
                .forEach(partition -> last.merge(partition.toString(), epoch, Math::max));
        while (last.size() > Producer.MOST_PARTITIONS) {
            last.remove(last.keySet().iterator().next());
        }
    }
}
