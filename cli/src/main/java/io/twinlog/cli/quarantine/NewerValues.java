package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Saved;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Watches the keys of lost records in compacted topics, so that a replay puts no older value over a newer one. */
final class NewerValues {
    private static final long AFTER_THE_CUT = Long.MAX_VALUE;

    private final WriterLogs logs;
    private final Map<TopicPartition, List<Watched>> partitions = new HashMap<>();
    private final Map<RangeReplay, Watched> ranges = new HashMap<>();
    private final Map<TopicPartition, Long> readUpTo = new HashMap<>();

    /** Where a key's latest values lie, in the offsets of the old writer's log. */
    static final class Latest {
        long written = -1;
        long replayed = -1;
    }

    /** @param beforeCut the range's own records that the writer has too, as aborted ones */
    private record Watched(Saved saved, Map<ByteBuffer, Latest> keys, Set<Long> beforeCut) {}

    NewerValues(WriterLogs logs) {
        this.logs = logs;
    }

    /** @param forgets whether the writer may have removed a newer value, or the tombstone that deleted a key */
    void watch(RangeReplay range, boolean forgets) {
        Watched watched = new Watched(range.saved, new HashMap<>(), new HashSet<>());
        TopicPartition partition = RangeReplay.target(range.saved);
        readUpTo.merge(partition, range.saved.range().suffixStart(), Math::min);
        range.reader.forEach(record -> {
            Latest latest = watched.keys().computeIfAbsent(RangeReplay.digest(record.key()), key -> new Latest());
            latest.written = forgets ? AFTER_THE_CUT : -1;
            if (range.fate(record) == RangeReplay.Fate.REPLAYED) {
                latest.replayed = record.offset();
            }
            if (record.beforeCut()) {
                watched.beforeCut().add(record.offset());
                readUpTo.merge(partition, record.offset(), Math::min);
            }
        });
        ranges.put(range, watched);
        partitions.computeIfAbsent(partition, same -> new ArrayList<>()).add(watched);
    }

    /** Null unless the record's topic is compacted. */
    @Nullable
    Latest of(RangeReplay range, LostRecord record) {
        Watched watched = ranges.get(range);
        return watched == null ? null : watched.keys().get(RangeReplay.digest(record.key()));
    }

    /** Reads on to the present ends. A value in an open transaction counts, since that may yet commit. */
    void catchUp() {
        if (readUpTo.isEmpty()) {
            return;
        }
        Map<TopicPartition, Long> ends = logs.ends(readUpTo.keySet());
        logs.scanUncommitted(readUpTo, ends, (partition, record) -> {
            partitions.getOrDefault(partition, List.of()).forEach(watched -> see(watched, record));
            return true;
        });
        readUpTo.putAll(ends);
    }

    private static void see(Watched watched, ConsumerRecord<byte[], byte[]> record) {
        Latest latest = watched.keys().get(RangeReplay.digest(record.key()));
        if (latest != null
                && !watched.beforeCut().contains(record.offset())
                && !RangeReplay.mark(record).startsWith(watched.saved().id() + "#")) {
            boolean crossed = record.offset() < watched.saved().range().suffixStart();
            latest.written = Math.max(latest.written, crossed ? record.offset() : AFTER_THE_CUT);
        }
    }
}
