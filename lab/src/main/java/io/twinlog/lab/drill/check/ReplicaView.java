package io.twinlog.lab.drill.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.ControlRecordType;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;

/** What a read-committed consumer would get from a replica, if that led. */
final class ReplicaView {
    private static final int ABORT_ENTRY_BYTES = Short.BYTES + 4 * Long.BYTES;

    private enum Fate {
        COMMITTED,
        ABORTED,
        OPEN
    }

    private record Data(RecordBatch batch, Fate fate) {}

    /** What compaction must leave as it is in a record that it keeps. */
    private record Content(long producer, long timestamp, int keyHash, int valueHash, Fate fate) {}

    /** The records that compaction has left, and the offsets of those that it must leave. */
    record Compacted(Map<Long, Content> records, TreeSet<Long> needed) {
        /** The first offset at which two replicas differ in more than compaction explains. */
        Optional<String> difference(Compacted other) {
            return Stream.concat(records.keySet().stream(), other.records.keySet().stream())
                    .sorted()
                    .filter(offset -> needed.contains(offset) != other.needed.contains(offset)
                            || (records.containsKey(offset)
                                    && other.records.containsKey(offset)
                                    && !Objects.equals(records.get(offset), other.records.get(offset))))
                    .findFirst()
                    .map(offset -> "at offset %d the first has %s and the second %s"
                            .formatted(offset, describe(offset), other.describe(offset)));
        }

        private String describe(long offset) {
            return records.containsKey(offset)
                    ? records.get(offset) + (needed.contains(offset) ? ", which counts," : ", which does not count,")
                    : "nothing";
        }
    }

    private final List<Path> abortIndexes;

    /** The latest first. */
    private final List<Data> data = new ArrayList<>();

    ReplicaView(ReplicaLog log) {
        abortIndexes = log.abortIndexes;
        Map<Long, Fate> nextMarker = new HashMap<>();
        for (int i = log.batches.size() - 1; i >= 0; i--) {
            RecordBatch batch = log.batches.get(i);
            if (batch.isControlBatch()) {
                nextMarker.put(batch.producerId(), marked(batch));
            } else if (!Objects.equals(batch.countOrNull(), 0)) {
                data.add(new Data(
                        batch,
                        batch.isTransactional()
                                ? nextMarker.getOrDefault(batch.producerId(), Fate.OPEN)
                                : Fate.COMMITTED));
            }
        }
    }

    /** Compaction empties a marker only once its records are gone. */
    private static Fate marked(RecordBatch marker) {
        for (Record record : marker) {
            return ControlRecordType.parse(record.key()) == ControlRecordType.ABORT ? Fate.ABORTED : Fate.COMMITTED;
        }
        return Fate.OPEN;
    }

    /** Each key's last committed value is needed, and so is whatever an open transaction may yet commit. */
    Compacted compacted() {
        Map<Long, Content> records = new HashMap<>();
        Map<ByteBuffer, Record> latest = new HashMap<>();
        TreeSet<Long> needed = new TreeSet<>();
        for (Data one : data) {
            for (Record record : one.batch) {
                records.put(
                        record.offset(),
                        new Content(
                                one.batch.producerId(),
                                record.timestamp(),
                                Objects.hashCode(record.key()),
                                Objects.hashCode(record.value()),
                                one.fate));
                if (one.fate == Fate.OPEN) {
                    needed.add(record.offset());
                } else if (one.fate == Fate.COMMITTED) {
                    latest.merge(record.key(), record, (a, b) -> a.offset() > b.offset() ? a : b);
                }
            }
        }
        latest.values().stream().filter(Record::hasValue).forEach(record -> needed.add(record.offset()));
        return new Compacted(records, needed);
    }

    /** A batch that the index of aborts treats otherwise than its marker does. Consumers go by the index. */
    Optional<String> misfiledAbort() {
        Map<Long, TreeMap<Long, Long>> aborts = aborts();
        return data.stream()
                .filter(one -> one.batch.isTransactional())
                .filter(one -> (one.fate == Fate.ABORTED)
                        != Optional.ofNullable(aborts.get(one.batch.producerId()))
                                .map(ranges -> ranges.ceilingEntry(one.batch.lastOffset()))
                                .filter(range -> range.getValue() <= one.batch.lastOffset())
                                .isPresent())
                .reduce((later, earlier) -> earlier)
                .map(one -> "the batch at offset %d is %s by the log's markers, but the index of aborts %s it"
                        .formatted(one.batch.baseOffset(), one.fate, one.fate == Fate.ABORTED ? "lacks" : "covers"));
    }

    /** By producer and by the marker's offset, where each aborted transaction began. */
    private Map<Long, TreeMap<Long, Long>> aborts() {
        Map<Long, TreeMap<Long, Long>> aborts = new HashMap<>();
        try {
            for (Path file : abortIndexes) {
                ByteBuffer index = ByteBuffer.wrap(Files.readAllBytes(file));
                for (int at = 0; at + ABORT_ENTRY_BYTES <= index.limit(); at += ABORT_ENTRY_BYTES) {
                    index.position(at + Short.BYTES);
                    long producer = index.getLong();
                    long first = index.getLong();
                    aborts.computeIfAbsent(producer, id -> new TreeMap<>()).merge(index.getLong(), first, Math::min);
                }
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        return aborts;
    }
}
