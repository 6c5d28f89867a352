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
import java.util.concurrent.Semaphore;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** One broker's copying of one range into the quarantine. After a failure it goes on where it was, so retries fill no disk. */
final class Attempt {
    private static final int PIECE_BYTES = 1 << 20;
    /** What all of a broker's attempts may have read and not yet stored. */
    static final int MEMORY_BYTES = 32 * PIECE_BYTES;

    final int storePartition;
    final List<Long> offsets = new ArrayList<>();
    long records;
    long bytes;

    /** Two brokers may split a range differently, so each keeps its pieces under keys of its own. */
    private final String key = UUID.randomUUID().toString();

    private final String id;
    private final OwnTopic pieces;
    private final Semaphore memory;
    private long next;

    Attempt(String id, OwnTopic pieces, Semaphore memory, int storePartition, long start) {
        this.id = id;
        this.pieces = pieces;
        this.memory = memory;
        this.storePartition = storePartition;
        this.next = start;
    }

    /** Blocks until every batch below an offset is replicated. */
    synchronized void copy(UnifiedLog log, long end) {
        for (long from; (from = Math.max(next, log.logStartOffset())) < end; ) {
            try {
                int room = Math.min(slice(log, from).sizeInBytes(), MEMORY_BYTES);
                memory.acquireUninterruptibly(room);
                try {
                    // The log may have changed during the wait, so it is looked at anew.
                    copyPiece(log, read(log, from), end);
                } finally {
                    memory.release(room);
                }
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    private void copyPiece(UnifiedLog log, byte[] read, long end) {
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
            offsets.add(
                    pieces.append(storePartition, new LogCalls.Entry(key + "/" + offsets.size(), Packet.write(piece))));
        }
        records += count;
        bytes += size;
        next = after;
    }

    /** Kafka reads nothing where a log ends early, which must not pass for a range that holds no more. */
    private static byte[] read(UnifiedLog log, long offset) throws IOException {
        byte[] read = Batches.whole(slice(log, offset));
        if (read.length == 0 && log.logEndOffset() <= offset) {
            throw new IllegalStateException(log.topicPartition() + " was truncated while it was saved");
        }
        return read;
    }

    private static Records slice(UnifiedLog log, long offset) throws IOException {
        return log.read(offset, PIECE_BYTES, FetchIsolation.LOG_END, true).records;
    }
}
