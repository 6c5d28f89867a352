package io.twinlog.agent.records;

import io.twinlog.core.call.Quarantined.Piece;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** One broker's copying of one range into the quarantine. After a failure it goes on where it was, so retries fill no disk. */
final class Attempt {
    private static final int PIECE_BYTES = 1 << 20;

    final int storePartition;
    final List<Long> offsets = new ArrayList<>();
    long records;
    long bytes;

    /** Two brokers may split a range differently, so each keeps its pieces under keys of its own. */
    private final String key = UUID.randomUUID().toString();

    private final String id;
    private final OwnTopic pieces;
    private long next;

    Attempt(String id, OwnTopic pieces, int storePartition, long start) {
        this.id = id;
        this.pieces = pieces;
        this.storePartition = storePartition;
        this.next = start;
    }

    /** Blocks until every batch below an offset is replicated. */
    synchronized void copy(UnifiedLog log, long end) {
        while (Math.max(next, log.logStartOffset()) < end) {
            byte[] read = read(log, Math.max(next, log.logStartOffset()));
            int size = 0;
            long count = 0;
            long after = end;
            for (RecordBatch batch :
                    MemoryRecords.readableRecords(ByteBuffer.wrap(read)).batches()) {
                if (batch.baseOffset() < end) {
                    size += batch.sizeInBytes();
                    // Batches from before Kafka 0.11 do not say.
                    count += batch.isControlBatch() ? 0 : Objects.requireNonNullElse(batch.countOrNull(), 1);
                    after = batch.nextOffset();
                }
            }
            if (size > 0) {
                Piece piece = new Piece(id, log.topicPartition().topic(), Arrays.copyOf(read, size));
                offsets.add(pieces.append(
                        storePartition, List.of(new LogCalls.Entry(key + "/" + offsets.size(), Packet.write(piece)))));
            }
            records += count;
            bytes += size;
            next = after;
        }
    }

    /** Kafka reads nothing where a log ends early, which must not pass for a range that holds no more. */
    private static byte[] read(UnifiedLog log, long offset) {
        try {
            byte[] read = Batches.whole(log.read(offset, PIECE_BYTES, FetchIsolation.LOG_END, true).records);
            if (read.length == 0 && log.logEndOffset() <= offset) {
                throw new IllegalStateException(log.topicPartition() + " was truncated while it was saved");
            }
            return read;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
