package io.twinlog.agent.records;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.FileRecords;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;

/** Helps with what a log read returns. */
public final class Batches {
    private Batches() {}

    /** The whole batches: a read may end in the middle of one. */
    static byte[] whole(Records records) {
        ByteBuffer buffer = ByteBuffer.allocate(records.sizeInBytes());
        if (records instanceof FileRecords file) {
            try {
                file.readInto(buffer, 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        } else {
            buffer.put(((MemoryRecords) records).buffer()).flip();
        }
        int valid = MemoryRecords.readableRecords(buffer).validBytes();
        return valid == buffer.capacity() ? buffer.array() : Arrays.copyOf(buffer.array(), valid);
    }

    /** False for a marker that compaction has emptied. */
    public static boolean isCommit(RecordBatch batch) {
        if (!batch.isControlBatch()) {
            return false;
        }
        var marker = batch.iterator();
        return marker.hasNext() && ControlRecordType.parse(marker.next().key()) == ControlRecordType.COMMIT;
    }
}
