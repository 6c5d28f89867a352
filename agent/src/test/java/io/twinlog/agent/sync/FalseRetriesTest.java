package io.twinlog.agent.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.WithLog;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.record.TimestampType;
import org.apache.kafka.common.record.internal.DefaultRecordBatch;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.apache.kafka.storage.internals.log.BatchMetadata;
import org.junit.jupiter.api.Test;

class FalseRetriesTest extends WithLog {
    private static final long PRODUCER = 5;
    private static final short EPOCH = 0;
    private static final long TIME = 100;

    @Test
    void aBatchThatCompactionHasEmptiedIsKnownByItsTimestamp() throws IOException {
        ByteBuffer header = ByteBuffer.allocate(DefaultRecordBatch.RECORD_BATCH_OVERHEAD);
        DefaultRecordBatch.writeEmptyHeader(
                header,
                RecordBatch.CURRENT_MAGIC_VALUE,
                PRODUCER,
                EPOCH,
                0,
                0,
                0,
                0,
                TimestampType.CREATE_TIME,
                TIME,
                false,
                false);
        log.appendAsFollower(MemoryRecords.readableRecords(header.flip()), 0);
        BatchMetadata stored = new BatchMetadata(0, 0, 0, TIME);

        assertThat(FalseRetries.isSame(log, stored, sentAt(TIME)))
                .as("its retry")
                .isTrue();
        assertThat(FalseRetries.isSame(log, stored, sentAt(TIME + 1)))
                .as("another producer's batch")
                .isFalse();
    }

    private static RecordBatch sentAt(long timestamp) {
        return MemoryRecords.withIdempotentRecords(
                        Compression.NONE, PRODUCER, EPOCH, 0, new SimpleRecord(timestamp, new byte[1], new byte[1]))
                .firstBatch();
    }
}
