package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import io.twinlog.cli.Remote;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.utils.Utils;
import org.jspecify.annotations.Nullable;

/** Decodes one saved range, a piece at a time. */
final class RangeReader {
    private static final int KEPT_BYTES = 4 << 20;

    private final Saved saved;
    private final LongFunction<byte[]> pieces;
    private @Nullable Map<Long, NavigableMap<Long, String>> markers;

    RangeReader(Saved saved, LongFunction<byte[]> pieces) {
        this.saved = saved;
        this.pieces = pieces;
    }

    /** A small range is fetched at once and kept. A large one is fetched again at each reading. */
    static RangeReader of(Remote cluster, Saved saved) {
        LongFunction<byte[]> fetch = piece -> cluster.ask(new Quarantined.ReadQuarantine(saved.storePartition(), piece))
                .batches();
        if (saved.bytes() > KEPT_BYTES) {
            return new RangeReader(saved, fetch);
        }
        Map<Long, byte[]> kept = new HashMap<>();
        saved.pieces().forEach(piece -> kept.put(piece, fetch.apply(piece)));
        return new RangeReader(saved, piece -> Objects.requireNonNull(kept.get(piece)));
    }

    static void each(Remote cluster, List<Saved> ranges, Output output, Consumer<RangeReader> action) {
        Progress progress = new Progress(output, ranges.size());
        Ahead.each(ranges, saved -> of(cluster, saved), action.andThen(done -> progress.add(1)));
    }

    Saved saved() {
        return saved;
    }

    void forEach(Consumer<LostRecord> action) {
        forEachBatch(batch -> {
            if (batch.isControlBatch()) {
                return;
            }
            Map.Entry<Long, String> end =
                    batch.isTransactional() ? markersOf(batch.producerId()).higherEntry(batch.lastOffset()) : null;
            String outcome = end != null ? end.getValue() : batch.isTransactional() ? LostRecord.OPEN : null;
            for (Record record : batch) {
                if (record.offset() >= saved.range().suffixStart()) {
                    action.accept(new LostRecord(
                            saved.range().topic(),
                            saved.range().partition(),
                            record.offset(),
                            record.timestamp(),
                            Utils.toNullableArray(record.key()),
                            Utils.toNullableArray(record.value()),
                            Stream.of(record.headers())
                                    .map(header -> new LostRecord.Header(header.key(), header.value()))
                                    .toList(),
                            batch.hasProducerId() ? batch.producerId() : null,
                            outcome,
                            end == null ? null : end.getKey()));
                }
            }
        });
    }

    /** An outcome comes after its records, so a range with transactions is read twice rather than held in memory. */
    private NavigableMap<Long, String> markersOf(long producerId) {
        if (markers == null) {
            Map<Long, NavigableMap<Long, String>> found = new HashMap<>();
            forEachBatch(batch -> {
                for (Record record : batch.isControlBatch() ? batch : List.<Record>of()) {
                    found.computeIfAbsent(batch.producerId(), id -> new TreeMap<>())
                            .put(
                                    record.offset(),
                                    ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT
                                            ? LostRecord.COMMITTED
                                            : LostRecord.ABORTED);
                }
            });
            markers = found;
        }
        return markers.getOrDefault(producerId, Collections.emptyNavigableMap());
    }

    private void forEachBatch(Consumer<RecordBatch> action) {
        for (long piece : saved.pieces()) {
            MemoryRecords.readableRecords(ByteBuffer.wrap(pieces.apply(piece)))
                    .batches()
                    .forEach(action);
        }
    }
}
