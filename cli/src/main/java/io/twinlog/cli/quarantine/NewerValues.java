package io.twinlog.cli.quarantine;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Watches the keys of lost records in compacted topics, so that a replay puts no older value over a newer one. */
final class NewerValues {
    private final WriterLogs logs;
    private final Map<TopicPartition, Watched> partitions = new HashMap<>();
    private final Map<TopicPartition, Long> readUpTo = new HashMap<>();

    /** The ranges of which the writer may have removed a newer value, or the tombstone that deleted a key. */
    private final Set<RangeReplay> forgotten = new HashSet<>();

    /** A key's latest values on the writer. */
    static final class Latest {
        /** The offset of the last that an application wrote. */
        private long written = -1;

        /** How many of an application's are in open transactions, which may yet commit. */
        private int open;

        /** A copy is as old as its original. */
        @Nullable
        Name replayed;

        void replayed(Name name) {
            replayed = replayed == null || Name.AGE.compare(name, replayed) > 0 ? name : replayed;
        }
    }

    /** @param original null unless it is a replay's copy */
    private record Value(
            Latest latest, long offset, @Nullable Name original) {
        void end(boolean committed) {
            if (original == null) {
                latest.open--;
                latest.written = committed ? Math.max(latest.written, offset) : latest.written;
            } else if (committed) {
                latest.replayed(original);
            }
        }
    }

    private static final class Watched {
        final List<RangeReplay> ranges = new ArrayList<>();
        final Map<Long, Latest> keys = new HashMap<>();
        final Outcomes<Value> outcomes = new Outcomes<>(Value::end);

        /** Where this replay has just written. A record at its topic's size limit has no header to show that. */
        final Set<Long> own = new HashSet<>();

        @Nullable
        Value see(LostRecord written) {
            Latest latest = keys.get(Name.key(written.key()));
            if (own.remove(written.offset()) || latest == null) {
                return null;
            }
            Name original = ranges.stream()
                    .map(range -> range.originalOf(written))
                    .filter(Objects::nonNull)
                    .findFirst()
                    .orElse(null);
            latest.open += original == null ? 1 : 0;
            return new Value(latest, written.offset(), original);
        }
    }

    NewerValues(WriterLogs logs) {
        this.logs = logs;
    }

    void watch(RangeReplay range, boolean forgets) {
        TopicPartition partition = RangeReplay.target(range.saved);
        Watched watched = partitions.computeIfAbsent(partition, first -> new Watched());
        watched.ranges.add(range);
        if (forgets) {
            forgotten.add(range);
        }
        readUpTo.merge(partition, range.from(), Math::min);
        range.reader.forEach(record -> {
            Latest latest = watched.keys.computeIfAbsent(Name.key(record.key()), key -> new Latest());
            if (range.fate(record) == RangeReplay.Fate.REPLAYED) {
                latest.replayed(range.name(record));
            }
            readUpTo.merge(partition, record.offset(), Math::min);
        });
    }

    /** Null unless the record's topic is compacted. */
    @Nullable
    Latest of(LostRecord record) {
        Watched watched = partitions.get(new TopicPartition(record.topic(), record.partition()));
        return watched == null ? null : watched.keys.get(Name.key(record.key()));
    }

    /** Whether an application has written its key since, or may have. */
    boolean isOverwritten(RangeReplay range, LostRecord record) {
        Latest latest = of(record);
        return latest != null && (forgotten.contains(range) || latest.open > 0 || hasSuccessor(range, record));
    }

    /** Whether the writer is known to hold a later value of its key. */
    boolean hasSuccessor(RangeReplay range, LostRecord record) {
        Latest latest = of(record);
        return latest != null && latest.written >= Math.min(range.from(), record.offset() + 1);
    }

    /** Reads on to the present ends. */
    void catchUp(List<RecordMetadata> justWritten) {
        if (readUpTo.isEmpty()) {
            return;
        }
        justWritten.forEach(
                copy -> Stream.ofNullable(partitions.get(new TopicPartition(copy.topic(), copy.partition())))
                        .forEach(watched -> watched.own.add(copy.offset())));
        Map<TopicPartition, WriterLogs.Extent> ends = logs.extents(readUpTo.keySet());
        logs.scan(readUpTo, ends, (partition, batch) -> {
            Watched watched = Objects.requireNonNull(partitions.get(partition));
            watched.outcomes.read(batch, record -> watched.see(LostRecord.onWriter(partition, batch, record)));
        });
        ends.forEach((partition, log) -> readUpTo.put(partition, log.end()));
    }
}
