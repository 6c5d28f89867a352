package io.twinlog.cli.quarantine;

import io.twinlog.core.call.Quarantined;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.IdentityHashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.apache.kafka.common.record.internal.CompressionType;
import org.jspecify.annotations.Nullable;

/** Puts the parts of transactions together across ranges, and tells which are not whole. */
final class LostTransactions {
    private final Map<Key, Unit> units = new LinkedHashMap<>();

    /** The partitions in which a deletion took a producer's first records. */
    private final Map<Sender, Set<String>> expired = new HashMap<>();

    /** By topic-partition, the epoch of the first marker that is left there. */
    private final Map<Sender, Map<String, Integer>> firstMarkers = new HashMap<>();

    private final Map<Saved, Map<Long, Long>> committedFrom = new IdentityHashMap<>();

    private final Map<Saved, List<Long>> mayLackTheirStart = new IdentityHashMap<>();
    private final Set<Sender> unproven = new HashSet<>();

    /** By topic-partition, the epoch of the last marker there. */
    private final Map<Sender, Map<String, Integer>> lastMarkers = new HashMap<>();

    /** By topic-partition, the offsets of the markers there. */
    private final Map<Sender, Map<String, Set<Long>>> markers = new HashMap<>();

    private CompressionType codec = CompressionType.NONE;
    private int largestCompressed;
    private int largestBatch;

    /**
     * One transaction. The older transaction protocol keeps an epoch for many, and the logs do not show which parts belong
     * together, so there it is all that the producer committed in the epoch.
     */
    record Key(String link, int generation, long producerId, int producerEpoch, String outcome) {
        static Key of(Saved saved, LostRecord record) {
            return new Key(
                    saved.link(),
                    saved.generation(),
                    Objects.requireNonNull(record.producerId()),
                    record.producerEpoch(),
                    Objects.requireNonNull(record.transaction()));
        }

        Key with(String other) {
            return new Key(link, generation, producerId, producerEpoch, other);
        }

        private Sender sender() {
            return new Sender(link, generation, producerId);
        }
    }

    /** A producer in one loss. What it wrote in another proves nothing about this one's logs. */
    private record Sender(String link, int generation, long producerId) {
        static Sender of(Saved saved, long producerId) {
            return new Sender(saved.link(), saved.generation(), producerId);
        }
    }

    static final class Unit {
        final Key key;
        final Set<Saved> ranges = Collections.newSetFromMap(new IdentityHashMap<>());

        /** Its records, by their range's ID. */
        final Map<String, Long> records = new TreeMap<>();

        long bytes;

        /** Whether no other transaction of its producer shares its epoch, as in transaction version 2. */
        boolean ownEpoch;

        Unit(Key key) {
            this.key = key;
        }
    }

    void read(RangeReader range) {
        Saved saved = range.saved();
        if (saved.transactions() != null) {
            saved.transactions().expired().forEach(producer -> noteExpired(saved, producer));
        }
        committedFrom.put(saved, range.committedFrom());
        mayLackTheirStart.put(saved, range.mayLackTheirStart());
        Set<Long> marked = new HashSet<>();
        range.forEachBatch(batch -> {
            largestBatch = Math.max(largestBatch, batch.sizeInBytes());
            if (batch.compressionType() != CompressionType.NONE && batch.sizeInBytes() > largestCompressed) {
                codec = batch.compressionType();
                largestCompressed = batch.sizeInBytes();
            }
            RangeReader.End end = range.endOf(batch);
            if (batch.isControlBatch()) {
                if (marked.add(batch.producerId()) && saved.transactions() != null) {
                    firstMarkers
                            .computeIfAbsent(Sender.of(saved, batch.producerId()), first -> new HashMap<>())
                            .merge(RangeReplay.target(saved).toString(), (int) batch.producerEpoch(), Math::max);
                }
                noteMarker(saved, batch.producerId(), batch.producerEpoch());
                markers.computeIfAbsent(Sender.of(saved, batch.producerId()), first -> new HashMap<>())
                        .computeIfAbsent(RangeReplay.target(saved).toString(), first -> new HashSet<>())
                        .add(batch.baseOffset());
            }
            if (end == null) {
                return;
            }
            Unit unit = units.computeIfAbsent(
                    new Key(saved.link(), saved.generation(), batch.producerId(), batch.producerEpoch(), end.outcome()),
                    Unit::new);
            if (end.offset() == null && end.outcome().equals(LostRecord.COMMITTED)) {
                noteMarker(saved, batch.producerId(), end.producerEpoch());
            }
            unit.ownEpoch |= end.producerEpoch() > batch.producerEpoch();
            unit.ranges.add(saved);
            range.decode(batch, end, record -> {
                unit.records.merge(saved.id(), 1L, Long::sum);
                unit.bytes += record.bytes();
            });
        });
    }

    /**
     * Once the ranges are read, and the other cluster's history.
     *
     * @param nothingDeleted the operator's word, which stands in for a failover's report
     */
    void compareWith(Histories histories, boolean nothingDeleted) {
        committedFrom.forEach(
                (saved, starts) -> histories.beheaded(saved, starts).forEach(producer -> noteExpired(saved, producer)));
        mayLackTheirStart.forEach((saved, producers) -> {
            if (!producers.isEmpty() && !nothingDeleted && histories.lacksFailoverOf(saved)) {
                producers.forEach(producer -> unproven.add(Sender.of(saved, producer)));
            }
        });
    }

    private void noteExpired(Saved saved, long producer) {
        expired.computeIfAbsent(Sender.of(saved, producer), first -> new HashSet<>())
                .add(RangeReplay.target(saved).toString());
    }

    /** A deletion takes only the start of a log, so a transaction that began after a marker which is left has lost nothing there. */
    private boolean followsDeletion(Unit unit, String partition) {
        Integer first = firstMarkers.getOrDefault(unit.key.sender(), Map.of()).get(partition);
        return unit.ownEpoch && first != null && first <= unit.key.producerEpoch();
    }

    /** What a standby dropped later in the same generation is of the new writer's logs. */
    private void noteMarker(Saved saved, long producer, int epoch) {
        if (saved.transactions() != null) {
            lastMarkers
                    .computeIfAbsent(Sender.of(saved, producer), first -> new HashMap<>())
                    .merge(RangeReplay.target(saved).toString(), epoch, Math::max);
        }
    }

    /** A record may fit its topic only as compressed as it came. */
    CompressionType codec() {
        return codec;
    }

    int largestBatch() {
        return largestBatch;
    }

    /** Each transactional ID's in the order in which it wrote them. One that has run out of epochs starts anew at 0. */
    List<Unit> inOrder(Set<String> outcomes, Holdings holder) {
        Map<List<Object>, Map<Long, Integer>> successors = new HashMap<>();
        return with(outcomes).stream()
                .sorted(Comparator.<Unit>comparingInt(unit -> unit.key.generation())
                        .thenComparingInt(unit -> -successors
                                .computeIfAbsent(
                                        List.of(unit.key.link(), unit.key.generation()),
                                        loss -> holder.successors(unit.key.link(), unit.key.generation()))
                                .getOrDefault(unit.key.producerId(), Integer.MAX_VALUE)))
                .toList();
    }

    /** Each producer ID's in the order in which it wrote them. */
    List<Unit> with(Set<String> outcomes) {
        return units.values().stream()
                .filter(unit -> outcomes.contains(unit.key.outcome()) && !unit.records.isEmpty())
                .sorted(Comparator.<Unit>comparingInt(unit -> unit.key.generation())
                        .thenComparingInt(unit -> unit.key.producerEpoch())
                        .thenComparingLong(unit -> unit.key.producerId())
                        .thenComparing(unit -> unit.key.outcome().equals(LostRecord.OPEN)))
                .toList();
    }

    /**
     * Why the quarantine may not hold all of a transaction. Every range of its generation must have been read.
     *
     * @param deletedFrom the partitions in which the old writer had deleted records that never crossed
     */
    Optional<String> flaw(Unit unit, Holdings holder, Set<String> deletedFrom) {
        long producer = unit.key.producerId();
        if (unit.ranges.stream().anyMatch(saved -> saved.transactions() == null)) {
            return Optional.of("only an old writer's rejoin saves all the parts of a transaction, since release 0.3.0");
        }
        if (holder.notes().purged().stream()
                .anyMatch(gone -> gone.link().equals(unit.key.link())
                        && gone.generation() == unit.key.generation()
                        && gone.producers().contains(producer))) {
            return Optional.of("a range with records of its producer was purged");
        }
        if (!expired.getOrDefault(unit.key.sender(), Set.of()).stream()
                .allMatch(partition -> followsDeletion(unit, partition))) {
            return Optional.of("retention or a deletion had removed records of its producer before they were saved");
        }
        if (unit.ranges.stream().anyMatch(saved -> saved.abortedHere() != null)) {
            return unsavedPart(
                    unit,
                    holder.flip(unit.key.link(), FlipReport.Kind.FAILOVER, unit.key.generation())
                            .or(() -> holder.flip(unit.key.link(), FlipReport.Kind.SWITCHOVER, unit.key.generation()))
                            .map(Event::report)
                            .orElse(null));
        }
        if (unproven.contains(unit.key.sender())) {
            return Optional.of("only the failover's report, on the other cluster, shows whether the old writer had"
                    + " deleted its start; --nothing-deleted is your word that it had not");
        }
        OldLogs logs = holder.oldLogs(unit.key.link(), unit.key.generation());
        boolean hasAllMarkers = logs.hasAllMarkers();
        Quarantined.Producer known = holder.producer(unit.key.link(), unit.key.generation(), producer);
        // Its ID has expired since. The list of its partitions is needed only to tell what else was taken.
        boolean needsNoList = known == null && hasAllMarkers && deletedFrom.isEmpty();
        return tear(unit, hasAllMarkers)
                .or(() -> unit.key.outcome().equals(LostRecord.OPEN) || needsNoList
                        ? Optional.empty()
                        : lostTail(unit, known, logs.lostTails(), deletedFrom));
    }

    /** A new writer's leaders each save their own part. The failover's report lists them all. */
    static Optional<String> unsavedPart(Unit unit, @Nullable FlipReport failover) {
        List<String> written = Stream.ofNullable(failover)
                .flatMap(report -> report.abortedTransactions().stream())
                .filter(part -> part.producerId() == unit.key.producerId())
                .map(part -> part.topic() + "-" + part.partition())
                .toList();
        if (failover == null || written.isEmpty() || !failover.pending().isEmpty()) {
            return Optional.of("the failover's report does not list all of its partitions yet");
        }
        if (failover.kind() == FlipReport.Kind.FAILOVER && !failover.lossless()) {
            return Optional.of("the failover was not lossless after all, so only the old writer has all of it");
        }
        List<String> saved = unit.ranges.stream()
                .map(range -> RangeReplay.target(range).toString())
                .toList();
        return written.stream()
                .filter(partition -> !saved.contains(partition))
                .map(partition -> "it also wrote to " + partition + ", whose leader has not saved that part")
                .findFirst();
    }

    /** Whether records without a marker and records with one may be of the same transaction. */
    Optional<String> tear(Unit unit, boolean hasAllMarkers) {
        Unit committed = units.get(unit.key.with(LostRecord.COMMITTED));
        boolean mayBeOne = committed != null
                && units.containsKey(unit.key.with(LostRecord.OPEN))
                && (committed.ownEpoch || !hasAllMarkers);
        if (unit.key.outcome().equals(LostRecord.OPEN)) {
            return mayBeOne || units.containsKey(unit.key.with(LostRecord.ABORTED))
                    ? Optional.of("it may have ended in another partition")
                    : Optional.empty();
        }
        return mayBeOne
                ? Optional.of("a partition has records of its producer's epoch without a marker, which may be its own")
                : Optional.empty();
    }

    /** A log that has a later marker of the producer has all that the producer wrote before. */
    Optional<String> lostTail(
            Unit unit, Quarantined.@Nullable Producer known, boolean logsLostTails, Set<String> deletedFrom) {
        int epoch = unit.key.producerEpoch();
        if (!unit.ownEpoch && logsLostTails) {
            return Optional.of(
                    "the old writer may have lost the end of some logs, and transaction version 1 does not show what was there");
        }
        Map<String, Integer> written =
                known == null || known.id() != unit.key.producerId() ? Map.of() : known.lastCommits();
        if (!unit.ownEpoch) {
            boolean listed =
                    !written.isEmpty() && written.size() < Quarantined.Producer.MOST_PARTITIONS && lists(known, unit);
            return deletedFrom.stream()
                    .filter(partition -> !listed || written.containsKey(partition))
                    .findFirst()
                    .map(partition -> "the old writer had deleted records of " + partition + ", which may be its own");
        }
        // A timeout raises the epoch too, so after a lost end only a listed commit shows that the entry was kept.
        boolean unlisted = logsLostTails
                && unit.ranges.stream()
                        .anyMatch(saved ->
                                written.getOrDefault(RangeReplay.target(saved).toString(), -1) <= epoch);
        if (known == null || unlisted || (known.id() == unit.key.producerId() && known.epoch() <= epoch)) {
            return Optional.of("the old writer's coordinator had lost the list of its partitions");
        }
        if ((logsLostTails || !deletedFrom.isEmpty()) && !lists(known, unit)) {
            return Optional.of("some of the old writer's records are gone, and its coordinator's list of partitions"
                    + " does not reach back to this transaction");
        }
        Map<String, Integer> seen = lastMarkers.getOrDefault(unit.key.sender(), Map.of());
        return written.entrySet().stream()
                .filter(due -> due.getValue() > epoch
                        && (seen.getOrDefault(due.getKey(), -1) <= epoch
                                || (deletedFrom.contains(due.getKey()) && !followsDeletion(unit, due.getKey()))))
                .map(Map.Entry::getKey)
                .map(partition -> logsLostTails && !deletedFrom.contains(partition)
                        ? "the old writer had lost the end of " + partition + ", to which its producer wrote"
                        : "the quarantine lacks some of what its producer wrote to " + partition
                                + ", as after a deletion")
                .findFirst();
    }

    /** Whether a producer's list has all the partitions of a transaction. Its last commit may lack a marker. */
    private boolean lists(Quarantined.@Nullable Producer known, Unit unit) {
        if (known == null || known.id() != unit.key.producerId()) {
            return false;
        }
        Quarantined.Partial partial = known.partial();
        if (partial == null || partial.fromEpoch() <= unit.key.producerEpoch()) {
            return true;
        }
        Map<String, Set<Long>> ended = markers.getOrDefault(unit.key.sender(), Map.of());
        return !unit.ownEpoch
                && unit.ranges.stream()
                        .map(saved -> RangeReplay.target(saved).toString())
                        .allMatch(partition -> partial.commits().getOrDefault(partition, 0)
                                > ended.getOrDefault(partition, Set.of()).size());
    }
}
