package io.twinlog.cli.quarantine;

import io.twinlog.cli.Output;
import io.twinlog.cli.quarantine.Fates.Held;
import io.twinlog.cli.quarantine.LostTransactions.Key;
import io.twinlog.cli.quarantine.LostTransactions.Unit;
import io.twinlog.cli.quarantine.RangeReplay.Fate;
import io.twinlog.cli.quarantine.ReplayTally.Count;
import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Writes quarantined records to the writer, each at most once. A range counts as unfinished from before its first record
 * is sent until its progress is stored.
 */
final class Replayer {
    private static final long TRANSACTION_BYTES_A_ROUND = 128 << 20;

    /** For how long a producer retries by default: librdkafka's five minutes, and its last request's one. */
    private static final long RETRY_WINDOW_MS = Long.getLong("twinlog.replay.wait.ms", TimeUnit.MINUTES.toMillis(6));

    final ReplayTally tally = new ReplayTally();
    private final Holdings holder;
    private final Target target;
    private final Fates fates;
    private final Output output;
    private boolean waited;
    private final UUID run = UUID.randomUUID();
    private final Map<Loss, List<Saved>> written = new HashMap<>();
    private final Map<TopicPartition, Integer> rangesByPartition = new HashMap<>();

    /** What a dry run would have put in the log by now, and another range may hold too. */
    private final Set<Name> foreseen = new HashSet<>();

    /**
     * @param producer null in a dry run
     * @param overwrites whether an older value may replace a newer one in a compacted topic
     * @param writesDoubtful the operator's word that the writer never had the doubtful records again
     * @param producersDone the operator's word that no producer is still retrying
     */
    record Target(
            WriterLogs logs,
            @Nullable ReplayProducer producer,
            boolean overwrites,
            boolean writesDoubtful,
            boolean producersDone) {}

    record Loss(String link, int generation) {
        static Loss of(Saved saved) {
            return new Loss(saved.link(), saved.generation());
        }
    }

    Replayer(Holdings holder, Target target, Fates fates, Output output) {
        this.output = output;
        this.holder = holder;
        this.target = target;
        this.fates = fates;
    }

    /** Those outside transactions, in the order of each partition. */
    void replayRecords(List<Saved> ranges, Predicate<LostRecord> chosen, Progress progress) {
        Predicate<LostRecord> wanted = chosen.and(record -> record.transaction() == null);
        // Their producers have sent them again, or have told someone that they failed.
        List<Saved> untold = ranges.stream().filter(holder::isUnacknowledged).toList();
        Ahead.each(untold, holder::reader, range -> {
            range.forEach(record -> tally.add(range.saved().id(), Count.UNACKNOWLEDGED, wanted.test(record) ? 1 : 0));
            progress.add(1);
        });
        for (List<Held> batch : Fates.batches(held(
                ranges.stream().filter(Predicate.not(holder::isUnacknowledged)).toList()))) {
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

    /** One loss after another: a later one may hold copies of an earlier one's records, which the log must show first. */
    void replayTransactions(List<Unit> units) {
        units.stream()
                .collect(Collectors.groupingBy(
                        unit -> new Loss(unit.key.link(), unit.key.generation()),
                        LinkedHashMap::new,
                        Collectors.toList()))
                .values()
                .forEach(this::replayLoss);
    }

    /** As many at a time as fit in memory. */
    private void replayLoss(List<Unit> units) {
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
        Map<String, Saved> ranges = new TreeMap<>();
        units.forEach(unit -> unit.ranges.forEach(saved -> ranges.put(saved.id(), saved)));
        round(
                held(List.copyOf(ranges.values())),
                ofProducers(units),
                (judged, round) -> items(units, judged).forEach(round::offer));
    }

    private static Predicate<LostRecord> ofProducers(List<Unit> units) {
        Set<Long> producers = units.stream().map(unit -> unit.key.producerId()).collect(Collectors.toSet());
        return record -> record.transaction() != null && producers.contains(record.producerId());
    }

    /** The records of each unit. */
    static List<List<ReplayRound.Item>> items(List<Unit> units, List<RangeReplay> ranges) {
        Map<Key, Map<Name, ReplayRound.Item>> groups = new LinkedHashMap<>();
        units.forEach(unit -> groups.put(unit.key, new LinkedHashMap<>()));
        Predicate<LostRecord> wanted = ofProducers(units);
        ranges.forEach(range -> range.reader.forEach(record -> {
            var group = wanted.test(record) ? groups.get(Key.of(range.saved, record)) : null;
            if (group != null) {
                // Two leaders of a partition may each have saved it.
                group.putIfAbsent(range.name(record), new ReplayRound.Item(range, record));
            }
        }));
        return groups.values().stream()
                .map(group -> List.copyOf(group.values()))
                .toList();
    }

    private void round(
            List<Held> ranges, Predicate<LostRecord> wanted, BiConsumer<List<RangeReplay>, ReplayRound> offer) {
        if (ranges.isEmpty()) {
            return;
        }
        Fates.Judged first = fates.judge(ranges);
        Fates.Judged judged = awaitRetries(first.ranges(), wanted) ? fates.judge(ranges) : first;
        judged.ranges().forEach(range -> range.noteReplayed(foreseen));
        Set<RangeReplay> begun = new HashSet<>();
        ReplayRound round = new ReplayRound(target, newerValues(judged, wanted), tally, touched -> {
            List<RangeReplay> fresh = touched.stream().filter(begun::add).toList();
            fresh.forEach(range -> begin(range.saved));
            note(fresh, range -> range.noted(judged.log(range), true));
        });
        offer.accept(judged.ranges(), round);
        round.flush();
        if (target.producer() != null) {
            judged.ranges().stream()
                    .filter(range -> range.saved.replayUnfinished())
                    .forEach(begun::add);
            note(List.copyOf(begun), range -> range.noted(judged.log(range), false));
            begun.forEach(range -> fates.remember(new Held(holder, range.noted(judged.log(range), false))));
        } else {
            judged.ranges().stream()
                    .filter(range -> sharesPartition(range.saved))
                    .forEach(range -> foreseen.addAll(range.replayed()));
        }
    }

    private boolean sharesPartition(Saved saved) {
        if (rangesByPartition.isEmpty()) {
            holder.ranges().forEach(one -> rangesByPartition.merge(RangeReplay.target(one), 1, Integer::sum));
        }
        return rangesByPartition.getOrDefault(RangeReplay.target(saved), 0) > 1;
    }

    /** A retry that arrived after its record's copy would be stored beside it. Returns whether it waited. */
    private boolean awaitRetries(List<RangeReplay> ranges, Predicate<LostRecord> wanted) {
        if (target.producersDone() || waited) {
            return false;
        }
        long leftMs = 0;
        for (RangeReplay range : ranges) {
            long ownMs = fates.histories.sentByMs(range.saved) + RETRY_WINDOW_MS - System.currentTimeMillis();
            if (ownMs > leftMs
                    && has(
                            range,
                            wanted.and(record -> record.transaction() == null
                                    && (range.fate(record) == Fate.GONE
                                            || (range.fate(record) == Fate.DOUBTFUL && target.writesDoubtful()))))) {
                leftMs = Math.min(ownMs, RETRY_WINDOW_MS);
            }
        }
        if (leftMs <= 0) {
            return false;
        }
        boolean dryRun = target.producer() == null;
        output.progress(
                "%s %d s, since producers may still send these records again; --producers-done is your word that none will."
                        .formatted(dryRun ? "A replay would first wait" : "Waiting", leftMs / 1000 + 1));
        // Once is enough for a dry run, and for a clock that is far behind the cluster's.
        waited = dryRun || leftMs == RETRY_WINDOW_MS;
        long until = System.nanoTime() + (dryRun ? 0 : TimeUnit.MILLISECONDS.toNanos(leftMs));
        while (until - System.nanoTime() > 0) {
            LockSupport.parkNanos(until - System.nanoTime());
        }
        return !dryRun;
    }

    private static boolean has(RangeReplay range, Predicate<LostRecord> wanted) {
        boolean[] found = {false};
        range.reader.forEach(record -> found[0] |= wanted.test(record));
        return found[0];
    }

    private NewerValues newerValues(Fates.Judged judged, Predicate<LostRecord> wanted) {
        NewerValues newer = new NewerValues(target.logs());
        for (RangeReplay range : judged.ranges()) {
            Suffix place = range.saved.range();
            if (!judged.log(range).exists()) {
                if (has(range, wanted)) {
                    tally.refused(
                            ReplayTally.place(place.topic(), place.partition()),
                            "The writer has no such partition; create it, or use 'quarantine export'.");
                }
            } else if (target.logs().topic(place.topic()).compacted()) {
                newer.watch(
                        range,
                        range.isOlderThan(target.logs().topic(place.topic()).remembersMs()));
            }
        }
        if (!target.overwrites()) {
            newer.catchUp(List.of());
        }
        return newer;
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
