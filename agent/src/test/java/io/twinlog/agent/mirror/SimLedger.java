package io.twinlog.agent.mirror;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.storage.internals.log.LogSegment;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/**
 * Every batch that a writer ever appended, each with the one before it in that log. So a replica's last batch says what the
 * replica must hold, whatever has been compacted or truncated. It uses none of mirroring's code.
 */
final class SimLedger {
    /** By each broker's folder. */
    static final Map<String, SimStore> STORES = new HashMap<>();

    private final Map<Key, Entry> entries = new LinkedHashMap<>();

    /** A retry has its first copy's timestamp. */
    private record Key(long timestamp, long offset, int epoch) {}

    /** A batch as it was written. Two are equal only if they are the same. */
    static final class Entry {
        final long base;
        final long next;
        final int epoch;
        /** Of a transactional batch; -1 for any other. */
        final long producer;

        final long timestamp;
        final Map<Long, Value> records;
        /** Null unless it is a marker. */
        final ControlRecordType marker;
        /** Null if the log was empty. */
        final Entry before;

        Entry(RecordBatch batch, Entry before) {
            base = batch.baseOffset();
            next = batch.nextOffset();
            epoch = batch.partitionLeaderEpoch();
            producer = batch.isTransactional() ? batch.producerId() : -1;

            timestamp = batch.maxTimestamp();
            records = records(batch);
            marker = batch.isControlBatch()
                    ? ControlRecordType.parse(batch.iterator().next().key())
                    : null;
            this.before = before;
        }

        @Override
        public String toString() {
            return base + "@" + (epoch >> 20) + "." + (epoch & 0xFFFFF)
                    + (producer < 0 ? "" : "p" + producer)
                    + (marker == null ? "" : marker.name().substring(0, 1));
        }
    }

    record Value(int key, boolean tombstone) {}

    /** The batches from the log's start on. */
    static List<RecordBatch> batches(UnifiedLog log) {
        List<RecordBatch> batches = new ArrayList<>();
        if (log.remoteLogEnabled()) {
            batches.addAll(STORES.get(log.parentDir())
                    .below(log, log.logSegments().get(0).baseOffset()));
        }
        for (LogSegment segment : log.logSegments()) {
            ByteBuffer bytes = ByteBuffer.allocate(segment.size());
            try {
                segment.log().readInto(bytes, 0);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
            MemoryRecords.readableRecords(bytes).batches().forEach(batches::add);
        }
        batches.removeIf(batch -> batch.nextOffset() <= log.logStartOffset());
        return batches;
    }

    /** The offsets in batches whose tombstones the cleaner may now remove. */
    static Set<Long> expired(UnifiedLog log) {
        return batches(log).stream()
                .filter(batch -> batch.deleteHorizonMs().orElse(Long.MAX_VALUE) <= SimEdges.wallMillis)
                .flatMap(batch -> records(batch).keySet().stream())
                .collect(Collectors.toSet());
    }

    /** Every record that a log holds, whatever its transaction's fate. */
    static TreeMap<Long, Value> records(UnifiedLog log) {
        TreeMap<Long, Value> all = new TreeMap<>();
        batches(log).forEach(batch -> all.putAll(records(batch)));
        return all;
    }

    private static Map<Long, Value> records(RecordBatch batch) {
        Map<Long, Value> records = new TreeMap<>();
        if (!batch.isControlBatch()) {
            batch.forEach(record ->
                    records.put(record.offset(), new Value(record.key().get(), !record.hasValue())));
        }
        return records;
    }

    /** A log's entries. A batch that is met for the first time was appended to this log. */
    List<Entry> read(UnifiedLog log) {
        List<Entry> held = new ArrayList<>();
        for (RecordBatch batch : batches(log)) {
            Entry before = held.isEmpty() ? null : held.get(held.size() - 1);
            Key key = new Key(batch.maxTimestamp(), batch.baseOffset(), batch.partitionLeaderEpoch());
            Entry entry = entries.get(key);
            if (entry == null) {
                entry = new Entry(batch, lastBelow(log, batch.baseOffset(), before));
                entries.put(key, entry);
            }
            held.add(entry);
        }
        return held;
    }

    /** A truncation can leave a log ending in tombstones that have expired. */
    private Entry lastBelow(UnifiedLog log, long end, Entry lastHeld) {
        if (lastHeld == null || lastHeld.next == end) {
            return lastHeld;
        }
        int epoch = log.leaderEpochCache().epochForOffset(end - 1).orElse(-1);
        return entries.values().stream()
                .filter(entry -> entry.next == end && entry.epoch == epoch)
                .filter(entry -> Stream.iterate(entry, Objects::nonNull, later -> later.before)
                        .anyMatch(lastHeld::equals))
                .findFirst()
                .orElse(lastHeld);
    }

    List<Entry> known(List<RecordBatch> batches) {
        return batches.stream()
                .map(batch ->
                        entries.get(new Key(batch.maxTimestamp(), batch.baseOffset(), batch.partitionLeaderEpoch())))
                .toList();
    }

    List<Entry> all() {
        return List.copyOf(entries.values());
    }

    /** All that was written up to a log's last batch, oldest first. */
    List<Entry> history(UnifiedLog log) {
        List<Entry> held = read(log);
        List<Entry> history = new ArrayList<>();
        Entry last = held.isEmpty() ? null : lastBelow(log, log.logEndOffset(), held.get(held.size() - 1));
        for (Entry entry = last; entry != null; entry = entry.before) {
            history.add(entry);
        }
        Collections.reverse(history);
        return history;
    }

    /** What a read-committed consumer must get from a history, by offset. */
    static Map<Long, Value> committed(List<Entry> history) {
        Map<Long, Value> committed = new TreeMap<>();
        Map<Long, Map<Long, Value>> open = new HashMap<>();
        for (Entry entry : history) {
            if (entry.producer < 0) {
                committed.putAll(entry.records);
            } else if (entry.marker == null) {
                open.computeIfAbsent(entry.producer, first -> new HashMap<>()).putAll(entry.records);
            } else if (open.remove(entry.producer) instanceof HashMap<Long, Value> ended
                    && entry.marker == ControlRecordType.COMMIT) {
                committed.putAll(ended);
            }
        }
        return committed;
    }

    /** What one gets from a log that has no open transaction, by the index of aborts and a consumer's rule. */
    static Map<Long, Value> consumed(UnifiedLog log) {
        Map<Long, Value> consumed = new TreeMap<>();
        for (RecordBatch batch : batches(log)) {
            Set<Long> aborted = new TreeSet<>();
            if (batch.isTransactional()) {
                log
                        .collectAbortedTransactions(
                                Math.max(
                                        batch.baseOffset(),
                                        log.logSegments().get(0).baseOffset()),
                                batch.nextOffset())
                        .stream()
                        .filter(abort ->
                                abort.firstOffset() <= batch.baseOffset() && batch.baseOffset() <= abort.lastOffset())
                        .forEach(abort -> aborted.add(abort.producerId()));
            }
            boolean remote = batch.baseOffset() < log.logSegments().get(0).baseOffset();
            if (!aborted.contains(batch.producerId())
                    && !(remote && STORES.get(log.parentDir()).showsAborted(log, batch))) {
                consumed.putAll(records(batch));
            }
        }
        return consumed;
    }

    /** The offset of each key's last value. */
    static Map<Integer, Long> latest(Map<Long, Value> records) {
        Map<Integer, Long> latest = new TreeMap<>();
        records.forEach(
                (offset, value) -> latest.compute(value.key(), (key, old) -> value.tombstone() ? null : offset));
        return latest;
    }
}
