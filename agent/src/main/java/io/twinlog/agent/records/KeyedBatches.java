package io.twinlog.agent.records;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.StreamSupport;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.common.utils.Utils;

/** Picks one section's batches out of the journal, so that no broker downloads every flip's report to find a note. */
final class KeyedBatches {
    private KeyedBatches() {}

    /** Ends with the last batch that it has looked at, whatever its keys, since the reader goes on from there. */
    static byte[] of(Records records, String keyPrefix, int enoughBytes) {
        List<RecordBatch> picked = new ArrayList<>();
        int bytes = 0;
        for (var batches = records.batches().iterator(); bytes < enoughBytes && batches.hasNext(); ) {
            RecordBatch batch = batches.next();
            if (!batches.hasNext() || hasKey(batch, keyPrefix)) {
                picked.add(batch);
                bytes += batch.sizeInBytes();
            }
        }
        ByteBuffer answer = ByteBuffer.allocate(bytes);
        picked.forEach(batch -> batch.writeTo(answer));
        return answer.array();
    }

    private static boolean hasKey(RecordBatch batch, String prefix) {
        return StreamSupport.stream(batch.spliterator(), false)
                .anyMatch(record -> Utils.utf8(record.key()).startsWith(prefix));
    }
}
