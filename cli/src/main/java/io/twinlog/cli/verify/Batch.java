package io.twinlog.cli.verify;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;

/** A record batch beside the bytes that it was read from. */
record Batch(RecordBatch header, ByteBuffer bytes) {
    /** The whole batches of a fetch, which may end with part of one. */
    static List<Batch> of(MemoryRecords records) {
        List<Batch> batches = new ArrayList<>();
        ByteBuffer buffer = records.buffer();
        int position = buffer.position();
        for (RecordBatch header : records.batches()) {
            batches.add(new Batch(header, buffer.slice(position, header.sizeInBytes())));
            position += header.sizeInBytes();
        }
        return batches;
    }

    /** What compaction never changes. */
    List<?> identity() {
        return List.of(
                header.baseOffset(),
                header.lastOffset(),
                header.partitionLeaderEpoch(),
                header.producerId(),
                header.producerEpoch(),
                header.baseSequence(),
                header.isTransactional(),
                header.isControlBatch());
    }
}
