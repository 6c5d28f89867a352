package io.twinlog.agent.producers;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.records.LogTail;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Shadow;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.transaction.TransactionLog;

/** The other cluster's transactional IDs in one partition, read ahead so that a promotion has little left to read. */
final class ShadowedIds {
    private final LogTail tail;
    private final Map<String, Logged> latest = new HashMap<>();
    private int coordinatorEpoch = -1;

    record Logged(Entry entry, long offset, int leaderEpoch) {}

    /**
     * @param whole whether it reaches the recovery point
     * @param coordinatorEpoch that of the last record
     */
    record Contents(Map<String, Logged> ids, boolean whole, int coordinatorEpoch) {}

    ShadowedIds(Broker broker, Link link, int partition) {
        tail = new LogTail(broker, Shadow.TRANSACTIONS.topic(link.spec()), partition);
    }

    synchronized Contents readAll(boolean whole) {
        catchUp();
        return new Contents(Map.copyOf(latest), whole, coordinatorEpoch);
    }

    /** Returns the first offset not read. */
    synchronized long catchUp() {
        while (true) {
            LogTail.Chunk chunk = tail.next(Duration.ZERO);
            if (chunk.restarted()) {
                latest.clear();
                coordinatorEpoch = -1;
            }
            chunk.batches().forEach(this::apply);
            if (chunk.atEnd() || (!chunk.restarted() && chunk.batches().isEmpty())) {
                return chunk.nextOffset();
            }
        }
    }

    private void apply(RecordBatch batch) {
        coordinatorEpoch = batch.partitionLeaderEpoch();
        for (Record record : batch) {
            TransactionLog.ReadResult read = TransactionLog.read(record.key(), record.value());
            if (read instanceof TransactionLog.TxnRecord found) {
                latest.put(
                        found.transactionId(),
                        new Logged(Entry.of(found.metadata()), record.offset(), coordinatorEpoch));
            } else if (read instanceof TransactionLog.TxnTombstone expired) {
                latest.remove(expired.transactionId());
            }
        }
    }
}
