package io.twinlog.cli.verify;

import io.twinlog.cli.verify.Compaction.On;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.jspecify.annotations.Nullable;

/**
 * Compares two copies of one partition, from where both start to where the longer one ended when first asked. It is
 * handed what was fetched, and treats both copies alike.
 */
final class Comparison {
    /** How often the end may move on in search of the record that replaced a compacted one. */
    private static final int MOST_EXTENSIONS = 3;

    record Range(long start, long end) {}

    final TopicPartition partition;
    final Compaction compaction;
    private final boolean compacted;
    private long begin;
    private long position;

    /** How far the first pass has come. */
    private long reached;

    private long end = -1;
    private int extensions;
    private @Nullable Difference difference;
    private @Nullable Difference head;
    private long retentionBytes;
    private String obstacle = "it could not be read";
    volatile long offsets;
    volatile long bytes;

    /** Grows with any progress, also in a later pass. */
    volatile long steps;

    Comparison(TopicPartition partition, boolean compacted) {
        this(partition, compacted, Compaction.MOST_KEYS);
    }

    Comparison(TopicPartition partition, boolean compacted, int mostKeys) {
        compaction = new Compaction(mostKeys);
        this.partition = partition;
        this.compacted = compacted;
    }

    long position() {
        return position;
    }

    boolean wantsRecords() {
        return difference == null && position < end;
    }

    boolean done() {
        return difference != null || (end >= 0 && position >= end && compaction.isSettled());
    }

    @Nullable
    Difference difference() {
        // Retention by size may remove whatever lies before that many bytes.
        return difference != null || (retentionBytes >= 0 && bytes >= retentionBytes) ? difference : head;
    }

    /** @param keptBytes the writer's retention by size; negative for none */
    void lacksHead(long writersStart, long standbysStart, long keptBytes) {
        retentionBytes = keptBytes;
        head = new Difference(
                partition.topic(),
                partition.partition(),
                writersStart,
                "the standby starts at " + standbysStart + ", and lacks the writer's records before that");
    }

    /** Leaves out what lies below, unless it has begun. */
    void startAt(long offset) {
        if (end < 0) {
            begin = offset;
            position = offset;
        }
    }

    /** Takes the offsets that each copy holds now. */
    void bound(Range here, Range there) {
        // A copy that ends before the other starts has not caught up, though nothing is left to compare.
        long start = Math.min(Math.max(here.start(), there.start()), Math.min(here.end(), there.end()));
        long longer = Math.max(here.end(), there.end());
        if (start > position) {
            position = start;
            compaction.forget();
        }
        if (end < 0) {
            end = longer;
        } else if (position >= end && !compaction.isSettled()) {
            if (compaction.firstUnexcused().isEmpty()) {
                compaction.beginNextPass();
                position = Math.max(begin, start);
                extensions = 0;
            } else if (longer > position && extensions++ < MOST_EXTENSIONS) {
                end = longer;
            } else {
                differ(
                        compaction.firstUnexcused().orElseThrow(),
                        "only one cluster has this record, and nothing replaced it");
            }
        }
        obstacle = here.end() == there.end()
                ? "it could not be read beyond this offset"
                : "it ends at %d on this cluster and at %d on the other".formatted(here.end(), there.end());
    }

    /** Takes what each copy returned for {@link #position}, and says whether that moved on. */
    boolean compare(MemoryRecords here, MemoryRecords there) {
        Deque<Batch> ours = new ArrayDeque<>(Batch.of(here));
        Deque<Batch> theirs = new ArrayDeque<>(Batch.of(there));
        long before = position;
        while (difference == null && !ours.isEmpty() && !theirs.isEmpty()) {
            int order = Long.compare(
                    ours.element().header().baseOffset(),
                    theirs.element().header().baseOffset());
            Batch batch = (order <= 0 ? ours : theirs).remove();
            if (order == 0) {
                compareBatches(batch, theirs.remove());
            } else if (compacted) {
                batch.header().forEach(record -> see(batch.header(), record, order < 0 ? On.HERE : On.THERE));
            } else {
                differ(
                        batch.header().baseOffset(),
                        "only " + (order < 0 ? "this" : "the other") + " cluster has a batch here");
            }
            if (position >= reached) {
                offsets += Math.max(0, batch.header().nextOffset() - position);
                bytes += batch.bytes().remaining();
            }
            steps += Math.max(0, batch.header().nextOffset() - position);
            position = Math.max(position, batch.header().nextOffset());
            reached = Math.max(reached, position);
        }
        return position > before;
    }

    /** Notes why there is no progress, in case that lasts. */
    void blocked(String reason) {
        obstacle = reason;
    }

    void giveUp() {
        difference = new Difference(partition.topic(), partition.partition(), end < 0 ? null : position, obstacle);
    }

    void differ(long offset, String reason) {
        difference = new Difference(partition.topic(), partition.partition(), offset, reason);
    }

    private void compareBatches(Batch ours, Batch theirs) {
        RecordBatch header = ours.header();
        if (ours.bytes().equals(theirs.bytes())) {
            if (compaction.follows()) {
                header.forEach(record -> see(header, record, On.BOTH));
            }
        } else if (!header.isValid() || !theirs.header().isValid()) {
            differ(
                    header.baseOffset(),
                    "the batch is corrupt on " + (header.isValid() ? "the other" : "this") + " cluster");
        } else if (compacted && ours.identity().equals(theirs.identity())) {
            compareRecords(header, theirs.header());
        } else {
            differ(
                    header.baseOffset(),
                    "the batches differ (leader epoch %d on this cluster, %d on the other)"
                            .formatted(
                                    header.partitionLeaderEpoch(),
                                    theirs.header().partitionLeaderEpoch()));
        }
    }

    private void compareRecords(RecordBatch ours, RecordBatch theirs) {
        SortedMap<Long, List<Record>> byOffset = new TreeMap<>();
        for (RecordBatch batch : List.of(ours, theirs)) {
            batch.forEach(record -> byOffset.computeIfAbsent(record.offset(), offset -> new ArrayList<>())
                    .add(record));
        }
        Set<Long> here = new HashSet<>();
        ours.forEach(record -> here.add(record.offset()));
        for (List<Record> copies : byOffset.values()) {
            if (copies.size() > 1 && !content(copies.get(0)).equals(content(copies.get(1)))) {
                differ(copies.get(0).offset(), "the records differ");
                return;
            }
            see(
                    ours,
                    copies.get(0),
                    copies.size() > 1 ? On.BOTH : here.contains(copies.get(0).offset()) ? On.HERE : On.THERE);
        }
    }

    private void see(RecordBatch batch, Record record, On on) {
        if (record.offset() >= position) {
            compaction.see(batch, record, on);
        }
    }

    private static List<?> content(Record record) {
        return Arrays.asList(record.timestamp(), record.key(), record.value(), List.of(record.headers()));
    }
}
