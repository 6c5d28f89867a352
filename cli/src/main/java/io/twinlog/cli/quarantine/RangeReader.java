package io.twinlog.cli.quarantine;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined.Saved;
import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.common.record.internal.Records;
import org.jspecify.annotations.Nullable;

/** Decodes one saved range, a piece at a time. The earlier parts of its transactions come first. */
final class RangeReader {
    /** Several ranges are read ahead, and each may keep this much. */
    private static final long KEPT_BYTES =
            Math.min(64 << 20, Runtime.getRuntime().maxMemory() / 64);

    private final Saved saved;
    private final LongFunction<byte[]> pieces;
    private final Map<Long, String> names;
    private final Map<Long, Integer> lastCommitted;
    private final boolean unacknowledged;
    private final Map<Long, Long> firstOffsets = new HashMap<>();
    private final Set<Long> fromFirstSequence = new HashSet<>();
    private @Nullable Map<Long, NavigableMap<Long, End>> markers;
    private Predicate<RecordBatch> wanted = batch -> true;

    /**
     * How a transaction ended in this partition.
     *
     * @param offset that of its marker; null if it has none
     * @param producerEpoch that of its marker, also of one that was due; -1 if it is open
     */
    record End(String outcome, @Nullable Long offset, int producerEpoch) {
        static final End NONE = new End(LostRecord.OPEN, null, -1);
    }

    RangeReader(Saved saved, LongFunction<byte[]> pieces, Map<Long, String> names) {
        this(saved, pieces, names, Map.of(), false);
    }

    /** @param lastCommitted the epoch of each version 1 producer whose records without a marker are known to have committed */
    RangeReader(
            Saved saved,
            LongFunction<byte[]> pieces,
            Map<Long, String> names,
            Map<Long, Integer> lastCommitted,
            boolean unacknowledged) {
        this.unacknowledged = unacknowledged;
        this.lastCommitted = lastCommitted;
        this.saved = saved;
        this.pieces = pieces;
        this.names = names;
    }

    /** A small range is fetched at once and kept. A large one is fetched again at each reading. */
    static RangeReader of(
            Pieces source,
            Saved saved,
            Map<Long, String> names,
            Map<Long, Integer> lastCommitted,
            boolean unacknowledged) {
        LongFunction<byte[]> fetch = piece -> source.fetch(saved, piece);
        if (!isSmall(saved)) {
            return new RangeReader(saved, fetch, names, lastCommitted, unacknowledged);
        }
        Map<Long, byte[]> kept = new HashMap<>();
        piecesOf(saved).forEach(piece -> kept.put(piece, fetch.apply(piece)));
        return new RangeReader(
                saved, piece -> Objects.requireNonNull(kept.get(piece)), names, lastCommitted, unacknowledged);
    }

    private static boolean isSmall(Saved saved) {
        return saved.bytes() <= KEPT_BYTES
                && (saved.transactions() == null
                        || saved.transactions().pieces().size() <= 1);
    }

    private static List<Long> piecesOf(Saved saved) {
        return saved.transactions() == null
                ? saved.pieces()
                : Stream.concat(saved.transactions().pieces().stream(), saved.pieces().stream())
                        .toList();
    }

    /** With those from before the cut. */
    static long records(Saved saved) {
        return saved.records()
                + (saved.transactions() == null ? 0 : saved.transactions().records());
    }

    Saved saved() {
        return saved;
    }

    /** From now on, leaves out the batches that belong to another range. */
    RangeReader without(Overlaps overlaps) {
        wanted = batch -> overlaps.owns(saved, batch);
        return this;
    }

    void forEach(Consumer<LostRecord> action) {
        forEachBatch(batch -> decode(batch, endOf(batch), action));
    }

    /** @param end as {@link #endOf} gives it. Any thread may decode. */
    void decode(RecordBatch batch, @Nullable End end, Consumer<LostRecord> action) {
        if (batch.isControlBatch()) {
            return;
        }
        long cut = saved.range().suffixStart();
        boolean beforeCut = batch.lastOffset() < cut;
        TopicPartition partition = RangeReplay.target(saved);
        String name = end == null ? null : names.get(batch.producerId());
        for (Record record : batch) {
            if (beforeCut || record.offset() >= cut) {
                action.accept(
                        LostRecord.of(partition, batch, record, end, name, beforeCut, unacknowledged && !beforeCut));
            }
        }
    }

    /** Null for a batch outside transactions, and for a marker. */
    @Nullable
    End endOf(RecordBatch batch) {
        if (!batch.isTransactional() || batch.isControlBatch()) {
            return null;
        }
        Map.Entry<Long, End> marker = markersOf(batch.producerId()).higherEntry(batch.lastOffset());
        if (marker != null) {
            return marker.getValue();
        }
        if (saved.transactions() != null
                && lastCommitted.getOrDefault(batch.producerId(), -1) == batch.producerEpoch()) {
            return new End(LostRecord.COMMITTED, null, batch.producerEpoch());
        }
        boolean decided =
                saved.transactions() != null && saved.transactions().unmarked().contains(batch.producerId());
        // In transaction version 2 each marker has the next epoch.
        return decided ? new End(LostRecord.COMMITTED, null, batch.producerEpoch() + 1) : End.NONE;
    }

    /** For each producer whose first transaction here committed, the first offset that an old writer saved of it. */
    Map<Long, Long> committedFrom() {
        Map<Long, Long> starts = new HashMap<>();
        for (long producer : saved.transactions() == null
                ? Set.<Long>of()
                : saved.transactions().committers()) {
            Map.Entry<Long, End> first = markersOf(producer).firstEntry();
            if (first != null && first.getValue().outcome().equals(LostRecord.COMMITTED)) {
                starts.put(producer, firstOffsets.getOrDefault(producer, first.getKey()));
            }
        }
        return starts;
    }

    /** Those of {@link #committedFrom} for which the range itself does not show that the transaction began there. */
    List<Long> mayLackTheirStart() {
        return saved.range().suffixStart() == 0
                ? List.of()
                : committedFrom().keySet().stream()
                        .filter(producer -> !fromFirstSequence.contains(producer))
                        .toList();
    }

    /** An outcome comes after its records, so a range with transactions is read twice rather than held in memory. */
    private NavigableMap<Long, End> markersOf(long producerId) {
        if (markers == null) {
            Map<Long, NavigableMap<Long, End>> found = new HashMap<>();
            forEachBatch(batch -> {
                if (batch.isTransactional()
                        && firstOffsets.putIfAbsent(batch.producerId(), batch.baseOffset()) == null
                        && batch.baseSequence() == 0) {
                    fromFirstSequence.add(batch.producerId());
                }
                for (Record record : batch.isControlBatch() ? batch : List.<Record>of()) {
                    String outcome = ControlRecordType.parse(record.key()) == ControlRecordType.COMMIT
                            ? LostRecord.COMMITTED
                            : LostRecord.ABORTED;
                    found.computeIfAbsent(batch.producerId(), id -> new TreeMap<>())
                            .put(record.offset(), new End(outcome, record.offset(), batch.producerEpoch()));
                }
            });
            markers = found;
        }
        return markers.getOrDefault(producerId, Collections.emptyNavigableMap());
    }

    void forEachBatch(Consumer<RecordBatch> action) {
        Joiner joiner = new Joiner(batch -> {
            if (wanted.test(batch)) {
                action.accept(batch);
            }
        });
        if (isSmall(saved)) {
            piecesOf(saved).forEach(piece -> joiner.add(pieces.apply(piece)));
        } else {
            Ahead.each(piecesOf(saved), pieces::apply, joiner::add);
        }
        if (joiner.begun.size() > 0) {
            throw new Refusal("The quarantined range " + saved.id() + " ends in the middle of a batch.");
        }
    }

    /** A piece may end anywhere in a batch. */
    private static final class Joiner {
        private final Consumer<RecordBatch> action;
        private ByteArrayOutputStream begun = new ByteArrayOutputStream();
        private int needed;

        Joiner(Consumer<RecordBatch> action) {
            this.action = action;
        }

        void add(byte[] piece) {
            byte[] bytes = piece;
            if (begun.size() > 0) {
                begun.writeBytes(piece);
                if (begun.size() < needed) {
                    return;
                }
                bytes = begun.toByteArray();
                begun = new ByteArrayOutputStream();
            }
            MemoryRecords records = MemoryRecords.readableRecords(ByteBuffer.wrap(bytes));
            records.batches().forEach(action);
            int used = records.validBytes();
            begun.write(bytes, used, bytes.length - used);
            needed = begun.size() < Records.LOG_OVERHEAD
                    ? 0
                    : Records.LOG_OVERHEAD + ByteBuffer.wrap(bytes).getInt(used + Records.SIZE_OFFSET);
        }
    }
}
