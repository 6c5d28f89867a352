package io.twinlog.agent.point;

import io.twinlog.core.point.CompletedCommits;
import io.twinlog.core.point.PointCalls.Commit;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.coordinator.transaction.TransactionLog;
import org.apache.kafka.coordinator.transaction.TransactionMetadata;
import org.apache.kafka.coordinator.transaction.TransactionState;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A partition of the transaction log, or of its shadow. */
record CommitRecords(UnifiedLog log) implements CompletedCommits.Log {
    static Map<String, List<Integer>> byTopic(Collection<TopicPartition> partitions) {
        return partitions.stream()
                .collect(Collectors.groupingBy(
                        TopicPartition::topic, Collectors.mapping(TopicPartition::partition, Collectors.toList())));
    }

    @Override
    public long startOffset() {
        return log.logStartOffset();
    }

    @Override
    public boolean read(long from, long to, CompletedCommits reader) {
        return Logs.readShort(log, from, to, batch -> batch.forEach(record -> tell(reader, record)));
    }

    private void tell(CompletedCommits reader, Record record) {
        reader.found(record.offset());
        if (!record.hasKey()
                || !(TransactionLog.read(record.key(), record.value()) instanceof TransactionLog.TxnRecord entry)) {
            return;
        }
        TransactionMetadata transaction = entry.metadata();
        long producerId = transaction.producerId();
        if (transaction.state() == TransactionState.PREPARE_COMMIT) {
            reader.prepared(
                    entry.transactionId(),
                    new Commit(
                            log.topicPartition().partition(),
                            producerId,
                            producerId,
                            byTopic(transaction.topicPartitions())),
                    transaction.producerEpoch());
        } else if (transaction.state() == TransactionState.COMPLETE_COMMIT) {
            reader.completed(record.offset(), entry.transactionId(), producerId);
        }
    }
}
