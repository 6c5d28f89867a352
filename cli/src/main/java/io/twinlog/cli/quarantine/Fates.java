package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Replay;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;

/** Finds out from both quarantines and the writer's logs what has become of quarantined records. */
final class Fates {
    private static final int RANGES_A_BATCH = 500;
    /** A batch costs a dozen round trips to the writer, so a command that only reads takes large ones. */
    static final int RANGES_A_READING = 4000;

    private static final long RECORDS_A_BATCH = 200_000;
    private static final long BYTES_A_BATCH = 128 << 20;

    final Histories histories = new Histories();
    private final WriterLogs logs;

    /** The latest state of each range from which something was replayed, on either cluster. */
    private final Map<TopicPartition, List<Held>> replayed = new HashMap<>();

    record Held(Holdings holder, Saved saved) {
        TopicPartition target() {
            return RangeReplay.target(saved);
        }

        boolean isSame(Held other) {
            return holder.cluster == other.holder.cluster && saved.id().equals(other.saved.id());
        }
    }

    /** @param logs the writer's, as far as they were read */
    record Judged(List<RangeReplay> ranges, Map<TopicPartition, WriterLogs.Extent> logs) {
        WriterLogs.Extent log(RangeReplay range) {
            return Objects.requireNonNull(logs.get(RangeReplay.target(range.saved)));
        }
    }

    Fates(WriterLogs logs) {
        this.logs = logs;
    }

    /** Both clusters may hold a record: the new writer cuts off copies that are also in the old writer's suffix. */
    void learnFrom(Holdings holder) {
        holder.ranges().forEach(saved -> remember(new Held(holder, saved)));
        histories.add(holder);
    }

    void remember(Held range) {
        if (range.saved().replay() != null) {
            List<Held> known = replayed.computeIfAbsent(range.target(), same -> new ArrayList<>());
            known.removeIf(range::isSame);
            known.add(range);
        }
    }

    /** Groups that fit in memory, and have each partition once. */
    static List<List<Held>> batches(List<Held> ranges) {
        return batches(ranges, RANGES_A_BATCH);
    }

    static List<List<Held>> batches(List<Held> ranges, int mostRanges) {
        List<List<Held>> batches = new ArrayList<>();
        Map<TopicPartition, Held> batch = new LinkedHashMap<>();
        long records = 0;
        long bytes = 0;
        for (Held held : ranges) {
            if (batch.size() == mostRanges
                    || records > RECORDS_A_BATCH
                    || bytes > BYTES_A_BATCH
                    || batch.containsKey(held.target())) {
                batches.add(List.copyOf(batch.values()));
                batch.clear();
                records = 0;
                bytes = 0;
            }
            batch.put(held.target(), held);
            records += held.saved().records();
            bytes += held.saved().bytes();
        }
        if (!batch.isEmpty()) {
            batches.add(List.copyOf(batch.values()));
        }
        return batches;
    }

    /** @return the ranges in the order given */
    Judged judge(List<Held> ranges) {
        return judge(ranges, range -> true);
    }

    /** @param undecided whether the rest of the writer's log can change a fate that the caller cares about */
    Judged judge(List<Held> ranges, Predicate<RangeReplay> undecided) {
        Set<TopicPartition> partitions = ranges.stream().map(Held::target).collect(Collectors.toSet());
        Judged judged = new Judged(open(ranges.stream().map(this::latest)), logs.extents(partitions));
        Map<TopicPartition, Long> starts = new HashMap<>();
        for (int i = 0; i < ranges.size(); i++) {
            RangeReplay range = judged.ranges().get(i);
            range.readFrom(
                    judged.log(range).isOf(range.saved)
                            ? firstOffset(ranges.get(i).holder(), range.saved)
                            : 0);
            starts.merge(RangeReplay.target(range.saved), range.from(), Math::min);
        }
        var byPartition =
                judged.ranges().stream().collect(Collectors.groupingBy(range -> RangeReplay.target(range.saved)));
        logs.scan(
                starts,
                judged.logs(),
                partition ->
                        byPartition.getOrDefault(partition, List.of()).stream().anyMatch(undecided),
                (partition, batch) ->
                        byPartition.getOrDefault(partition, List.of()).forEach(range -> range.read(batch)));
        // Retention may have overtaken the reading.
        Judged after = new Judged(judged.ranges(), logs.extents(partitions));
        for (int i = 0; i < ranges.size(); i++) {
            RangeReplay range = judged.ranges().get(i);
            if (!undecided.test(range)) {
                continue;
            }
            WriterLogs.Extent log = after.log(range);
            range.settle(
                    judged.log(range).end(),
                    log.start() > range.from() || wasDeleted(range.saved, log),
                    () -> logs.topic(range.saved.range().topic()).remembersMs());
            believeNotes(ranges.get(i), range, log);
        }
        return judged;
    }

    /** Whether the writer has deleted a topic in which retries or copies may have been. */
    private boolean wasDeleted(Saved saved, WriterLogs.Extent log) {
        Replay note = saved.replay();
        return !log.isOf(saved)
                && (histories.writerHad(saved)
                        || (note != null
                                && (note.topicId() == null || !note.topicId().equals(log.topicId()))));
    }

    /** The cut, unless the writer's log was shorter than that when a replay began. */
    private static long firstOffset(Holdings holder, Saved saved) {
        Long lowest = saved.replay() == null ? null : saved.replay().lowestFrom();
        return Math.min(holder.cutOf(saved), Objects.requireNonNullElse(lowest, Long.MAX_VALUE));
    }

    private void believeNotes(Held own, RangeReplay range, WriterLogs.Extent log) {
        List<Held> notes = noted(own.target())
                .filter(held -> histories.noteStands(held.saved(), log.generation()))
                .toList();
        if (notes.stream().anyMatch(own::isSame)) {
            range.believe(range);
        }
        if (range.hasDoubts()) {
            open(notes.stream().filter(held -> !own.isSame(held))).forEach(range::believe);
        }
    }

    private Stream<Held> noted(TopicPartition partition) {
        return replayed.getOrDefault(partition, List.of()).stream();
    }

    private Held latest(Held range) {
        return noted(range.target()).filter(range::isSame).findFirst().orElse(range);
    }

    private static List<RangeReplay> open(Stream<Held> ranges) {
        List<RangeReplay> opened = new ArrayList<>();
        Ahead.each(ranges.toList(), held -> new RangeReplay(held.holder().reader(held.saved())), opened::add);
        return opened;
    }
}
