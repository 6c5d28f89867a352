package io.twinlog.cli.quarantine;

import io.twinlog.cli.quarantine.Fates.Held;
import io.twinlog.cli.quarantine.LostTransactions.Key;
import io.twinlog.cli.quarantine.LostTransactions.Unit;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes quarantined records to the writer, each at most once. A range counts as unfinished from before its first record
 * is sent until its progress is stored, and the next replay then reads from the writer what was committed.
 */
final class Replayer {
    private static final long TRANSACTION_BYTES_A_ROUND = 128 << 20;

    final ReplayTally tally = new ReplayTally();
    private final Holdings holder;
    private final Target target;
    private final Fates fates;
    private final UUID run = UUID.randomUUID();
    private final Map<Loss, List<Saved>> written = new HashMap<>();

    /**
     * @param producer null in a dry run
     * @param overwrites whether an older value may replace a newer one in a compacted topic
     */
    record Target(WriterLogs logs, @Nullable ReplayProducer producer, boolean overwrites) {}

    record Loss(String link, int generation) {
        static Loss of(Saved saved) {
            return new Loss(saved.link(), saved.generation());
        }
    }

    Replayer(Holdings holder, Target target, Fates fates) {
        this.holder = holder;
        this.target = target;
        this.fates = fates;
    }

    /** Those outside transactions, in the order of each partition. */
    void replayRecords(List<Saved> ranges, Predicate<LostRecord> chosen, Progress progress) {
        Predicate<LostRecord> wanted = chosen.and(record -> record.transaction() == null);
        for (List<Held> batch : Fates.batches(held(ranges))) {
            round(
                    batch,
                    wanted,
                    (judged, round) -> judged.forEach(range -> range.reader.forEach(record -> {
                        if (wanted.test(record)) {
                            round.offer(List.of(new ReplayRound.Item(range, record)));
                        }
                    })));
            progress.add(batch.size());
        }
    }

    /** As many at a time as fit in memory. */
    void replayTransactions(List<Unit> units) {
        List<Unit> some = new ArrayList<>();
        long bytes = 0;
        for (Unit unit : units) {
            some.add(unit);
            bytes += unit.bytes;
            if (bytes > TRANSACTION_BYTES_A_ROUND) {
                replayTogether(some);
                some.clear();
                bytes = 0;
            }
        }
        replayTogether(some);
    }

    private void replayTogether(List<Unit> units) {
        Map<Key, List<ReplayRound.Item>> groups = new LinkedHashMap<>();
        Map<String, Saved> ranges = new TreeMap<>();
        for (Unit unit : units) {
            groups.put(unit.key, new ArrayList<>());
            unit.ranges.forEach(saved -> ranges.put(saved.id(), saved));
        }
        Set<Long> producers = units.stream().map(unit -> unit.key.producerId()).collect(Collectors.toSet());
        Predicate<LostRecord> wanted =
                record -> record.transaction() != null && producers.contains(record.producerId());
        round(held(List.copyOf(ranges.values())), wanted, (judged, round) -> {
            judged.forEach(range -> range.reader.forEach(record -> {
                var group = wanted.test(record) ? groups.get(Key.of(range.saved, record)) : null;
                if (group != null) {
                    group.add(new ReplayRound.Item(range, record));
                }
            }));
            groups.values().forEach(round::offer);
        });
    }

    private void round(
            List<Held> ranges, Predicate<LostRecord> wanted, BiConsumer<List<RangeReplay>, ReplayRound> offer) {
        if (ranges.isEmpty()) {
            return;
        }
        Fates.Judged judged = fates.judge(ranges, wanted);
        List<RangeReplay> relevant =
                judged.ranges().stream().filter(range -> !range.isEmpty()).toList();
        Set<RangeReplay> begun = new HashSet<>();
        ReplayRound round = new ReplayRound(target, newerValues(relevant, judged.ends()), tally, touched -> {
            List<RangeReplay> fresh = touched.stream().filter(begun::add).toList();
            fresh.forEach(range -> begin(range.saved));
            note(fresh, range -> range.noted(judged.ends().get(RangeReplay.target(range.saved))));
        });
        offer.accept(relevant, round);
        round.flush();
        if (target.producer() != null) {
            judged.ranges().stream()
                    .filter(range -> range.saved.replayUnfinished())
                    .forEach(begun::add);
            note(List.copyOf(begun), range -> range.noted(null));
        }
        judged.ranges().forEach(range -> fates.remember(new Held(holder, range.noted(null))));
    }

    private NewerValues newerValues(List<RangeReplay> ranges, Map<TopicPartition, Long> ends) {
        NewerValues newer = new NewerValues(target.logs());
        for (RangeReplay range : ranges) {
            TopicPartition partition = RangeReplay.target(range.saved);
            if (!ends.containsKey(partition)) {
                throw new Refusal(
                        "The writer has no partition " + partition + "; create it, or use 'quarantine export'.");
            }
            WriterLogs.Topic topic = target.logs().topic(partition.topic());
            if (topic.compacted()) {
                newer.watch(range, System.currentTimeMillis() - lostAt(range) > topic.remembersMs());
            }
        }
        if (!target.overwrites()) {
            newer.catchUp();
        }
        return newer;
    }

    /** No later than the cut: a range is saved at the rejoin, which can be days after it. */
    private long lostAt(RangeReplay range) {
        long[] latest = {-1};
        range.reader.forEachBatch(batch -> latest[0] = Math.max(latest[0], batch.maxTimestamp()));
        return Math.min(latest[0], range.saved.timeMs());
    }

    private void begin(Saved saved) {
        written.computeIfAbsent(Loss.of(saved), loss -> {
                    holder.cluster.order(new Quarantined.NoteReplayRun(run, loss.link(), loss.generation(), 0, false));
                    return new ArrayList<>();
                })
                .add(saved);
    }

    /** Tells the history that this run has ended. */
    void finish() {
        written.forEach((loss, ranges) -> {
            long records = ranges.stream()
                    .map(tally::of)
                    .distinct()
                    .mapToLong(ReplayTally.Outcome::replayed)
                    .sum();
            holder.cluster.order(new Quarantined.NoteReplayRun(run, loss.link(), loss.generation(), records, true));
        });
    }

    private List<Held> held(List<Saved> ranges) {
        return ranges.stream().map(saved -> new Held(holder, saved)).toList();
    }

    private void note(List<RangeReplay> replays, Function<RangeReplay, Saved> state) {
        Ahead.each(
                replays, replay -> holder.cluster.order(new Quarantined.NoteReplay(state.apply(replay))), done -> {});
    }
}
