package io.twinlog.agent.log;

import io.twinlog.core.mirror.BatchId;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.errors.CorruptRecordException;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * A few batches of a log, in the order of its files. No checksum covers a batch's offset, length or epoch, so only its
 * neighbours can show that one of those is damaged.
 */
public final class BatchHeaders {
    /** The batch that a copy has, the one that it needs, and the one that vouches for that. */
    private static final int BATCHES = 3;

    private static final int HASHED_RECORDS = 8;

    private final long from;
    private final boolean compacted;
    private final List<RecordBatch> batches = new ArrayList<>();
    private boolean damaged;

    private BatchHeaders(long from, boolean compacted) {
        this.from = from;
        this.compacted = compacted;
    }

    /** Reads from the local batch that holds an offset, or else the next one. */
    public static BatchHeaders from(UnifiedLog log, long offset) {
        // An append shows in the segment before it does in the log's end.
        synchronized (Internals.lock(log)) {
            BatchHeaders headers = new BatchHeaders(Math.max(offset, log.logStartOffset()), log.config().compact);
            try {
                for (LogSegment segment : log.logSegments(headers.from, Long.MAX_VALUE)) {
                    if (!headers.read(segment, log)) {
                        break;
                    }
                }
            } catch (CorruptRecordException e) {
                headers.damaged = true;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            return headers;
        }
    }

    /** Returns whether more is needed. */
    private boolean read(LogSegment segment, UnifiedLog log) throws IOException {
        int position =
                segment.baseOffset() < from ? segment.offsetIndex().lookup(from).position() : 0;
        for (RecordBatch batch : segment.log().batchesFrom(position)) {
            position += batch.sizeInBytes();
            if (!batches.isEmpty() || batch.lastOffset() >= from) {
                damaged = batch.lastOffset() >= log.logEndOffset()
                        || (!batches.isEmpty() && !inOrder(batches.get(batches.size() - 1), batch));
                batches.add(batch);
                if (damaged || batches.size() == BATCHES) {
                    return false;
                }
            }
        }
        damaged = position < segment.size();
        return !damaged;
    }

    /** Whether one batch may follow another in a log. The old formats have no epoch. */
    public static boolean inOrder(RecordBatch earlier, RecordBatch later) {
        return later.baseOffset() > earlier.lastOffset()
                && (later.magic() < RecordBatch.MAGIC_VALUE_V2
                        || later.partitionLeaderEpoch() >= earlier.partitionLeaderEpoch());
    }

    public boolean isDamaged(int leaderEpoch) {
        return damaged || batches.stream().anyMatch(batch -> batch.partitionLeaderEpoch() > leaderEpoch);
    }

    /** Null if no batch holds the offset, or if it has an old format, which compaction may convert. Blocks if it is only remote. */
    public static @Nullable BatchId idAt(UnifiedLog log, long offset) {
        BatchId local = from(log, offset).idAt(offset);
        if (local != null || !RemoteTier.isOnlyRemote(log, offset)) {
            return local;
        }
        BatchHeaders remote = new BatchHeaders(offset, false);
        Batches.read(log, offset, 1).batches().forEach(remote.batches::add);
        return remote.idAt(offset);
    }

    /** The end of the last batch that compaction has left between two offsets; -1 if it has left none. */
    public static long lastOffsetBetween(UnifiedLog log, long start, long end) {
        long found = -1;
        long low = start;
        long high = end;
        while (low < high) {
            long middle = (low + high) >>> 1;
            List<RecordBatch> next = from(log, middle).batches;
            if (!next.isEmpty() && next.get(0).lastOffset() < end) {
                found = next.get(0).lastOffset();
                low = found + 1;
            } else {
                high = middle;
            }
        }
        return found;
    }

    @Nullable
    public BatchId idAt(long offset) {
        if (batches.isEmpty() || offset < from || batches.get(0).magic() < RecordBatch.MAGIC_VALUE_V2) {
            return null;
        }
        BatchId id = idOf(batches.get(0), compacted);
        return id.holds(offset) ? id : null;
    }

    public static BatchId idOf(RecordBatch batch, boolean compacted) {
        boolean rewritten = Logs.holeEnd(batch) > batch.baseOffset()
                || batch.deleteHorizonMs().isPresent();
        return new BatchId(
                batch.baseOffset(),
                batch.lastOffset(),
                batch.producerId(),
                batch.baseSequence(),
                rewritten ? BatchId.REWRITTEN : batch.checksum(),
                compacted ? lastRecords(batch) : Map.of());
    }

    private static Map<Long, Integer> lastRecords(RecordBatch batch) {
        TreeMap<Long, Integer> hashes = new TreeMap<>();
        if (batch.isValid()) {
            for (Record record : batch) {
                hashes.put(record.offset(), Objects.hash(record.timestamp(), record.key(), record.value()));
                if (hashes.size() > HASHED_RECORDS) {
                    hashes.pollFirstEntry();
                }
            }
        }
        return hashes;
    }
}
