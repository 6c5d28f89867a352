package io.twinlog.agent.mirror;

import io.twinlog.agent.mirror.SimLedger.Entry;
import io.twinlog.agent.mirror.SimLedger.Value;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The invariants, each under its name. */
final class SimPromises {
    final SimLedger ledger = new SimLedger();
    /** Whether a writer's election chose a replica whose compaction relied on what it never got, or lost. Nothing mends that. */
    private boolean torn;
    /** The discarded batches that Kafka itself has let a replica of the writer keep. */
    private final Set<Entry> keptByKafka = new HashSet<>();

    /** The offsets of the tombstones that each cluster's own cleaners have removed when their time was up. */
    private final Map<SimCluster, Set<Long>> expiredTombstones = new HashMap<>();

    /** Whether an election on the standby has lost records. */
    boolean standbyLostRecords;

    private boolean restored;
    /** The standby must not drop these even where the restored writer has deleted their offsets. */
    private final Set<Entry> notInBackup = new HashSet<>();

    /** The keys that Kafka itself may show wrongly, until one is written at or beyond the offset. */
    private final Map<Integer, Long> keysAtRisk = new HashMap<>();

    /** The same for one replica, until it is elected. */
    private final Map<SimBroker, Map<Integer, Long>> ownKeysAtRisk = new HashMap<>();

    private final Set<Entry> quarantined = new HashSet<>();
    /** What an old writer had and its successor did not. */
    private final Set<Entry> suffixes = new HashSet<>();
    /** What the writer lost in an election, and has stopped fearing to get back from the standby. */
    private final Set<Entry> lostTails = new HashSet<>();

    static final class Broken extends AssertionError {
        private static final long serialVersionUID = 1;

        Broken(String promise, String detail) {
            super(promise + ": " + detail);
        }
    }

    static void require(String promise, boolean holds, Supplier<String> detail) {
        if (!holds) {
            throw new Broken(promise, detail.get());
        }
    }

    void quarantined(SimBroker broker, long start, long end) {
        ledger.read(broker.log()).stream()
                .filter(entry -> entry.next > start && entry.base < end)
                .forEach(quarantined::add);
    }

    /** A replica never joins batches of two histories. */
    void checkOneHistory(SimBroker broker) {
        List<Entry> history = ledger.history(broker.log());
        for (Entry held : ledger.read(broker.log())) {
            require(
                    "one-history",
                    held.base < history.get(0).base || history.contains(held) || keptByKafka.contains(held),
                    () -> broker + " has " + held + ", which did not precede its last batch");
        }
    }

    /** @param before what the standby's leader held before it aligned */
    void checkDropped(SimBroker standby, List<Entry> before, boolean writerWasRestored) {
        List<Entry> dropped = new ArrayList<>(before);
        dropped.removeAll(ledger.read(standby.log()));
        SimBroker writer = standby.cluster.peer.leader();
        if (dropped.isEmpty() || writer == null) {
            return;
        }
        boolean rejoins = standby.cluster.link().phase() == Phase.REJOINING;
        dropped.removeAll(ledger.history(writer.log()));
        // A history begins where the log was last empty, and a crash can bring back what was deleted before that.
        dropped.removeAll(ledger.read(writer.log()));
        dropped.removeIf(entry -> entry.base < writer.log().logStartOffset()
                && !notInBackup.contains(entry)
                && !(rejoins && suffixes.contains(entry)));
        require(
                "last-copy-kept",
                !writerWasRestored || dropped.isEmpty(),
                () -> standby + " dropped " + dropped + " for a restored writer");
        dropped.removeAll(quarantined);
        require("dropped-is-quarantined", dropped.isEmpty(), () -> standby + " destroyed " + dropped);
    }

    /** @param before the whole copy that the standby's leader has just emptied, to copy the log again */
    void checkReplaced(SimBroker standby, List<Entry> before, boolean failoverWouldOpen) {
        SimBroker writer = standby.cluster.peer.leader();
        boolean wasPrefix = writer != null && ledger.history(writer.log()).containsAll(before);
        // A copy that a restored writer can no longer vouch for goes to quarantine instead. No failover is possible
        // then.
        boolean unproven =
                restored && standby.cluster.link().phase() == Phase.REJOINING && quarantined.containsAll(before);
        require(
                "last-copy-kept",
                failoverWouldOpen || unproven || !wasPrefix,
                () -> standby + " has no copy for a failover");
    }

    /** @param before what an old writer's replica held before it compacted or expired */
    void checkSuffixKept(SimBroker broker, List<Entry> before) {
        List<Entry> gone = new ArrayList<>(before);
        gone.retainAll(suffixes);
        gone.removeAll(quarantined);
        gone.removeAll(ledger.read(broker.log()));
        require("suffix-kept-until-rejoin", gone.isEmpty(), () -> broker + " removed " + gone);
    }

    /**
     * @param before the records that a replica held before it compacted
     * @param expired the offsets of those whose time had run out
     */
    void compacted(SimBroker broker, Map<Long, Value> before, Set<Long> expired) {
        Map<Long, Value> after = SimLedger.records(broker.log());
        expired.stream()
                .filter(offset -> before.get(offset).tombstone() && !after.containsKey(offset))
                .forEach(expiredIn(broker.cluster)::add);
    }

    private Set<Long> expiredIn(SimCluster cluster) {
        return expiredTombstones.computeIfAbsent(cluster, absent -> new HashSet<>());
    }

    private Map<Integer, Long> atRisk(SimBroker replica) {
        return ownKeysAtRisk.computeIfAbsent(replica, absent -> new HashMap<>());
    }

    private boolean isAtRisk(SimBroker replica, int key, long offset) {
        return offset
                < Math.max(keysAtRisk.getOrDefault(key, 0L), atRisk(replica).getOrDefault(key, 0L));
    }

    /** The keys whose last value a consumer does not get, less those that Kafka has put at risk. */
    private Set<Integer> wrongKeys(SimBroker replica, Map<Long, Value> committed, Map<Long, Value> consumed) {
        Map<Integer, Long> expected = SimLedger.latest(committed);
        Map<Integer, Long> shown = SimLedger.latest(consumed);
        Map<Integer, Long> written = new HashMap<>();
        committed.forEach((offset, value) -> written.put(value.key(), offset));
        return Stream.concat(expected.keySet().stream(), shown.keySet().stream())
                .filter(key -> !Objects.equals(expected.get(key), shown.get(key)))
                .filter(key -> !isAtRisk(replica, key, written.getOrDefault(key, 0L)))
                .collect(Collectors.toSet());
    }

    /**
     * A leader that was copied after compaction files an epoch from its first batch that is left. In any Kafka, a follower
     * that returns with a discarded tail then keeps the part of it that lies in that gap.
     */
    void noteReturn(SimBroker follower, SimBroker leader) {
        UnifiedLog log = leader.log();
        if (log.config().compact
                && leader.cluster.link().phase().writerSide()
                && !leader.cluster.isInSync(follower)
                && leader.mirror.gaps.below(log) > 0) {
            List<Entry> history = ledger.history(log);
            ledger.read(follower.log()).stream()
                    .filter(entry -> !history.contains(entry) && !suffixes.contains(entry))
                    .filter(tail -> history.stream()
                            .anyMatch(entry -> entry.base <= tail.base
                                    && tail.base < entry.next
                                    && entry.epoch > tail.epoch
                                    && log.leaderEpochCache()
                                                    .epochForOffset(tail.base)
                                                    .orElse(-1)
                                            <= tail.epoch))
                    .forEach(tail -> {
                        keptByKafka.add(tail);
                        // A part of a transaction can change the fate of any key's record.
                        IntStream.range(0, SimWorld.KEYS)
                                .filter(key -> tail.producer >= 0
                                        || tail.records.values().stream().anyMatch(value -> value.key() == key))
                                .forEach(key -> atRisk(follower).merge(key, tail.next, Math::max));
                    });
        }
    }

    /** In any Kafka, a follower that is being copied keeps a value if its next leader has removed the tombstone already. */
    void noteMissedTombstones(SimBroker follower, SimBroker leader) {
        UnifiedLog log = leader.log();
        if (follower.log().isEmpty()) {
            atRisk(follower).clear();
        } else if (log.config().compact && !leader.cluster.isInSync(follower)) {
            Map<Long, Value> committed = SimLedger.committed(ledger.history(log));
            Map<Long, Value> held = SimLedger.records(log);
            Map<Integer, Long> last = new HashMap<>();
            committed.forEach((offset, value) -> last.put(value.key(), offset));
            for (int key : SimLedger.latest(SimLedger.records(follower.log())).keySet()) {
                long offset = last.getOrDefault(key, -1L);
                if (offset >= follower.log().logEndOffset()
                        && committed.get(offset).tombstone()
                        && expiredIn(leader.cluster).contains(offset)
                        && !held.containsKey(offset)) {
                    atRisk(follower).merge(key, offset + 1, Math::max);
                }
            }
        }
    }

    void elected(SimBroker leader, boolean lossy) {
        atRisk(leader).forEach((key, below) -> keysAtRisk.merge(key, below, Math::max));
        standbyLostRecords |= lossy && !leader.cluster.holdsLease;
        if (leader.cluster.holdsLease) {
            Set<Integer> keys = lossy ? tornKeys(leader) : Set.of();
            require(
                    "elected-whole",
                    keys.isEmpty() || excuse(keys, leader.log()),
                    () -> leader + " lacks keys " + keys);
            List<Entry> history = ledger.history(leader.log());
            history.forEach(lostTails::remove);
            checkNoSuffix(leader);
        }
    }

    /** Any Kafka that elects a replica uncleanly can choose one that has a key's gap, and not the value that caused it. */
    private boolean excuse(Set<Integer> keys, UnifiedLog elected) {
        torn = true;
        keys.forEach(key -> keysAtRisk.merge(key, elected.logEndOffset(), Math::max));
        return true;
    }

    /** @param handedOver what the old writer had when it gave way */
    void checkSwitchover(SimBroker writer, List<Entry> handedOver) {
        List<Entry> history = ledger.history(writer.log());
        require(
                "switchover-keeps-all",
                history.isEmpty() || handedOver.isEmpty() || history.equals(handedOver),
                () -> writer + " opened with " + history + ", not " + handedOver);
    }

    boolean isSuffix(Entry entry) {
        return suffixes.contains(entry);
    }

    /** A backup holds what it holds. */
    void writerRestored(long backupMillis, boolean known) {
        ledger.all().stream()
                .filter(entry -> known && entry.timestamp > backupMillis)
                .forEach(notInBackup::add);
        lostTails.clear();
        restored = true;
    }

    /** The standby has been compared with the copy that was chosen. */
    void rejoined() {
        restored = false;
    }

    private void checkNoSuffix(SimBroker writer) {
        List<Entry> back = new ArrayList<>(ledger.read(writer.log()));
        back.retainAll(suffixes);
        require("suffix-never-returns", back.isEmpty(), () -> writer + " serves " + back);
    }

    /** The writer lets producers that lost batches go on. */
    void doubtEnded(SimBroker writer) {
        List<Entry> history = ledger.history(writer.log());
        if (!history.isEmpty()) {
            ledger.all().stream()
                    .filter(entry -> entry.base
                            >= Math.max(history.get(0).base, writer.log().logStartOffset()))
                    .filter(entry -> !history.contains(entry))
                    .forEach(lostTails::add);
        }
    }

    void promoted(SimBroker writer, long cut) {
        List<Entry> held = ledger.read(writer.log());
        notInBackup.clear();
        List<Entry> back = held.stream().filter(lostTails::contains).toList();
        require("lost-tail-stays-lost", back.isEmpty(), () -> writer + " was promoted with " + back);
        require(
                "opened-whole",
                tornKeys(writer).isEmpty(),
                () -> writer + " was promoted without keys " + tornKeys(writer));
        checkNoSuffix(writer);
        int band = writer.cluster.link().state().localBand();
        ledger.all().stream()
                .filter(entry -> entry.base >= cut && EpochBands.bandOf(entry.epoch) < band)
                .forEach(suffixes::add);
    }

    /** The keys of which a compacted log lacks a record that nothing later in it replaces. */
    private Set<Integer> tornKeys(SimBroker replica) {
        UnifiedLog log = replica.log();
        List<Entry> history = ledger.history(log);
        if (!log.config().compact || log.logStartOffset() == log.logEndOffset()) {
            return Set.of();
        }
        if (history.isEmpty() || history.get(history.size() - 1).next != log.logEndOffset()) {
            // It ends in a gap, which may have held any.
            return IntStream.range(0, SimWorld.KEYS).boxed().collect(Collectors.toSet());
        }
        Map<Long, Value> committed = SimLedger.committed(history);
        Map<Long, Value> consumed = SimLedger.consumed(log);
        Map<Long, List<Entry>> open = new HashMap<>();
        for (Entry entry : history) {
            if (entry.marker != null) {
                open.remove(entry.producer);
            } else if (entry.producer >= 0) {
                open.computeIfAbsent(entry.producer, first -> new ArrayList<>()).add(entry);
            }
        }
        Map<Long, Value> undecided = new HashMap<>();
        open.values().forEach(entries -> entries.forEach(entry -> undecided.putAll(entry.records)));
        Set<Integer> keys = new HashSet<>();
        undecided.forEach((offset, value) -> {
            if (!consumed.containsKey(offset) && !isAtRisk(replica, value.key(), offset)) {
                keys.add(value.key());
            }
        });
        keys.addAll(wrongKeys(replica, committed, without(consumed, undecided.keySet())));
        return keys;
    }

    private static Map<Long, Value> without(Map<Long, Value> records, Set<Long> offsets) {
        records.keySet().removeAll(offsets);
        return records;
    }

    /** A replica of the standby that is in sync starts no later than the writer's first batch that has not expired. */
    void checkHead(SimBroker writer, SimBroker replica) {
        List<Entry> lacking = ledger.read(writer.log()).stream()
                .filter(entry -> Math.max(entry.base, writer.log().logStartOffset())
                        < replica.log().logStartOffset())
                .filter(entry -> entry.base >= writer.cluster.world.tiers.excusedBelow(writer))
                .filter(entry ->
                        writer.log().config().compact || SimEdges.wallMillis - entry.timestamp <= SimWorld.HOUR_MILLIS)
                .toList();
        require("head-kept", lacking.isEmpty(), () -> replica + " lacks " + lacking);
    }

    /** Once all is calm, and the writer has ended its own transactions. */
    void checkConverged(SimBroker writer, SimBroker replica) {
        checkOneHistory(replica);
        UnifiedLog log = replica.log();
        List<Entry> history = ledger.history(writer.log());
        require("same-offsets", history.equals(ledger.history(log)), () -> replica + " ends unlike " + writer);
        for (Entry entry : ledger.read(log)) {
            require(
                    "epochs-filed",
                    log.leaderEpochCache().epochForOffset(entry.next - 1).orElse(-1) == entry.epoch,
                    () -> replica + " has " + log.leaderEpochCache().epochEntries() + " on file for " + entry);
        }
        // A torn writer cannot end a transaction of which compaction has left it no record.
        List<Entry> written = ledger.read(writer.log());
        boolean unknownToWriter = torn
                && log.activeProducers().stream()
                        .allMatch(producer ->
                                written.stream().noneMatch(entry -> entry.base == producer.currentTxnStartOffset()));
        require(
                "open-transactions-end",
                log.lastStableOffset() == log.logEndOffset() || unknownToWriter,
                () -> replica + " is stable only up to " + log.lastStableOffset());
        checkValues(writer, replica);
    }

    /** For a replica that is level with the writer. */
    void checkValues(SimBroker writer, SimBroker replica) {
        UnifiedLog log = replica.log();
        List<Entry> history = ledger.history(writer.log());
        long start = Math.max(
                history.get(0).base, Math.max(log.logStartOffset(), writer.log().logStartOffset()));
        Map<Long, Value> expected = SimLedger.committed(history);
        Map<Long, Value> consumed = SimLedger.consumed(log);
        expected.keySet().removeIf(offset -> offset < start);
        consumed.keySet().removeIf(offset -> offset < start);
        if (!log.config().compact) {
            require("same-records", expected.equals(consumed), () -> replica + " shows " + consumed.keySet());
        } else {
            require(
                    "latest-value-kept",
                    wrongKeys(replica, expected, consumed).isEmpty(),
                    () -> replica + " shows " + SimLedger.latest(consumed) + ", not " + SimLedger.latest(expected));
        }
    }
}
