package io.twinlog.agent.broker;

import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.requests.ProduceRequest;

/** Looks into a client's write before Kafka has checked it. */
public final class Writes {
    private static final int PRODUCER_ID_OFFSET = 43;

    private Writes() {}

    public static long producerId(ProduceRequest request) {
        for (var topic : request.data().topicData()) {
            for (var partition : topic.partitionData()) {
                if (partition.records() instanceof MemoryRecords records
                        && records.sizeInBytes() >= DefaultRecordBatch.RECORD_BATCH_OVERHEAD) {
                    // Read in place: a malformed batch is for Kafka to refuse.
                    return records.buffer().getLong(records.buffer().position() + PRODUCER_ID_OFFSET);
                }
            }
        }
        return RecordBatch.NO_PRODUCER_ID;
    }
}
