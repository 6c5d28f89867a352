package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Finds out from both quarantines and the writer's logs what has become of quarantined records. */
final class Fates {
    private static final int RANGES_A_BATCH = 500;
    private static final long RECORDS_A_BATCH = 200_000;
    private static final long BYTES_A_BATCH = 128 << 20;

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

    /** @param ends the writer's high watermarks, up to which it was read */
    record Judged(List<RangeReplay> ranges, Map<TopicPartition, Long> ends) {}

    Fates(WriterLogs logs) {
        this.logs = logs;
    }

    /** Both clusters may hold a record: the new writer cuts off copies that are also in the old writer's suffix. */
    void learnFrom(Holdings holder) {
        holder.ranges().forEach(saved -> remember(new Held(holder, saved)));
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
        List<List<Held>> batches = new ArrayList<>();
        Map<TopicPartition, Held> batch = new LinkedHashMap<>();
        long records = 0;
        long bytes = 0;
        for (Held held : ranges) {
            if (batch.size() == RANGES_A_BATCH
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
    Judged judge(List<Held> ranges, Predicate<LostRecord> wanted) {
        Map<TopicPartition, Long> ends =
                logs.ends(ranges.stream().map(Held::target).collect(Collectors.toSet()));
        List<RangeReplay> own = open(ranges.stream().map(this::latest), wanted);
        List<RangeReplay> twins = open(ranges.stream().flatMap(this::twinsOf), record -> true);
        var all = byPartition(Stream.concat(own.stream(), twins.stream()));
        logs.scan(starts(all, RangeReplay::unfinishedFrom), ends, (partition, record) -> {
            all.getOrDefault(partition, List.of()).forEach(range -> range.noteIfReplayed(record));
            return true;
        });
        var judged = byPartition(own.stream().filter(range -> !range.isEmpty()));
        twins.forEach(twin ->
                judged.getOrDefault(RangeReplay.target(twin.saved), List.of()).forEach(range -> range.adopt(twin)));
        logs.scan(starts(judged, range -> range.saved.range().suffixStart()), ends, (partition, record) -> {
            boolean goOn = false;
            for (RangeReplay range : judged.getOrDefault(partition, List.of())) {
                goOn |= record.offset() < range.saved.range().suffixStart() || range.noteIfResent(record);
            }
            return goOn;
        });
        return new Judged(own, ends);
    }

    private Held latest(Held range) {
        return replayed.getOrDefault(range.target(), List.of()).stream()
                .filter(range::isSame)
                .findFirst()
                .orElse(range);
    }

    private Stream<Held> twinsOf(Held range) {
        Suffix own = range.saved().range();
        return replayed.getOrDefault(range.target(), List.of()).stream()
                .filter(twin -> !twin.isSame(range))
                .filter(twin -> twin.saved().range().suffixStart() < own.suffixEnd()
                        && own.suffixStart() < twin.saved().range().suffixEnd());
    }

    private static List<RangeReplay> open(Stream<Held> ranges, Predicate<LostRecord> wanted) {
        List<RangeReplay> opened = new ArrayList<>();
        Ahead.each(ranges.toList(), held -> new RangeReplay(held.holder().reader(held.saved()), wanted), opened::add);
        return opened;
    }

    private static Map<TopicPartition, List<RangeReplay>> byPartition(Stream<RangeReplay> ranges) {
        return ranges.collect(Collectors.groupingBy(range -> RangeReplay.target(range.saved)));
    }

    private static Map<TopicPartition, Long> starts(
            Map<TopicPartition, List<RangeReplay>> ranges, Function<RangeReplay, @Nullable Long> start) {
        Map<TopicPartition, Long> starts = new HashMap<>();
        ranges.forEach((partition, some) -> some.forEach(range -> {
            Long from = start.apply(range);
            if (from != null) {
                starts.merge(partition, from, Math::min);
            }
        }));
        return starts;
    }
}
