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
import java.util.Set;
import java.util.function.Supplier;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** The invariants, each under its name. */
final class SimPromises {
    final SimLedger ledger = new SimLedger();
    /** Whether an election chose a replica whose compaction relied on what it never got, or lost. Nothing mends that. */
    boolean torn;

    /** The writer may then have compacted what the standby had said it would keep. */
    private boolean standbyLostRecords;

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
                    held.base < history.get(0).base || history.contains(held),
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
        dropped.removeIf(entry -> entry.base < writer.log().logStartOffset() && !(rejoins && suffixes.contains(entry)));
        require(
                "last-copy-kept",
                !writerWasRestored || dropped.isEmpty(),
                () -> standby + " dropped " + dropped + " for a restored writer");
        dropped.removeAll(quarantined);
        require("dropped-is-quarantined", torn || dropped.isEmpty(), () -> standby + " destroyed " + dropped);
    }

    /** @param before the whole copy that the standby's leader has just emptied, to copy the log again */
    void checkReplaced(SimBroker standby, List<Entry> before, boolean failoverWouldOpen) {
        SimBroker writer = standby.cluster.peer.leader();
        boolean wasPrefix = writer != null && ledger.history(writer.log()).containsAll(before);
        require(
                "last-copy-kept",
                failoverWouldOpen || !wasPrefix || torn,
                () -> standby + " has no copy for a failover");
    }

    /** @param before what an old writer's replica held before it compacted or expired */
    void checkSuffixKept(SimBroker broker, List<Entry> before) {
        List<Entry> gone = new ArrayList<>(before);
        gone.retainAll(suffixes);
        gone.removeAll(quarantined);
        gone.removeAll(ledger.read(broker.log()));
        gone.removeIf(entry ->
                entry.producer >= 0 || (standbyLostRecords && broker.log().config().compact));
        require("suffix-kept-until-rejoin", gone.isEmpty(), () -> broker + " removed " + gone);
    }

    void elected(SimBroker leader, boolean lossy) {
        torn |= lossy && !isWhole(leader.log());
        standbyLostRecords |= lossy && !leader.cluster.holdsLease;
        if (leader.cluster.holdsLease) {
            List<Entry> history = ledger.history(leader.log());
            history.forEach(lostTails::remove);
            checkNoSuffix(leader);
        }
    }

    /** A backup holds what it holds. */
    void writerRestored() {
        lostTails.clear();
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
        List<Entry> back = held.stream().filter(lostTails::contains).toList();
        require("lost-tail-stays-lost", back.isEmpty(), () -> writer + " was promoted with " + back);
        require("opened-whole", torn || isWhole(writer.log()), () -> writer + " was promoted without some keys");
        checkNoSuffix(writer);
        int band = writer.cluster.link().state().localBand();
        ledger.all().stream()
                .filter(entry -> entry.base >= cut && EpochBands.bandOf(entry.epoch) < band)
                .forEach(suffixes::add);
    }

    /** Whether a compacted log still has every record that nothing later in it replaces. */
    private boolean isWhole(UnifiedLog log) {
        List<Entry> history = ledger.history(log);
        if (!log.config().compact || log.logStartOffset() == log.logEndOffset()) {
            return true;
        }
        if (history.isEmpty() || history.get(history.size() - 1).next != log.logEndOffset()) {
            return false;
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
        Set<Long> undecided = new HashSet<>();
        open.values().forEach(entries -> entries.forEach(entry -> undecided.addAll(entry.records.keySet())));
        return consumed.keySet().containsAll(undecided)
                && SimLedger.latest(committed).equals(SimLedger.latest(without(consumed, undecided)));
    }

    private static Map<Long, Value> without(Map<Long, Value> records, Set<Long> offsets) {
        records.keySet().removeAll(offsets);
        return records;
    }

    /** Once all is calm, and the writer has ended its own transactions. */
    void checkConverged(SimBroker writer, SimBroker replica) {
        checkOneHistory(replica);
        UnifiedLog log = replica.log();
        List<Entry> history = ledger.history(writer.log());
        require("same-offsets", history.equals(ledger.history(log)), () -> replica + " ends unlike " + writer);
        // A crash can take a log's start back, but not that of its epochs.
        long filedFrom = log.leaderEpochCache().earliestEntry().orElseThrow().startOffset();
        for (Entry entry : ledger.read(log)) {
            require(
                    "epochs-filed",
                    (entry.next <= filedFrom && !log.config().compact)
                            || log.leaderEpochCache()
                                            .epochForOffset(entry.next - 1)
                                            .orElse(-1)
                                    == entry.epoch,
                    () -> replica + " has " + log.leaderEpochCache().epochEntries() + " on file for " + entry);
        }
        // A known limit: a leader cannot end a transaction whose records were all deleted before it got them.
        boolean unknownToWriter = !log.config().compact
                && log.activeProducers().stream()
                        .allMatch(producer ->
                                producer.currentTxnStartOffset() < writer.log().logStartOffset());
        require(
                "open-transactions-end",
                log.lastStableOffset() == log.logEndOffset() || unknownToWriter || torn,
                () -> replica + " is stable only up to " + log.lastStableOffset());
        long start = Math.max(
                history.get(0).base, Math.max(log.logStartOffset(), writer.log().logStartOffset()));
        Map<Long, Value> expected = SimLedger.committed(history);
        Map<Long, Value> consumed = SimLedger.consumed(log);
        expected.keySet().removeIf(offset -> offset < start);
        consumed.keySet().removeIf(offset -> offset < start);
        if (!log.config().compact) {
            require("same-records", expected.equals(consumed), () -> replica + " shows " + consumed.keySet());
        } else if (!torn) {
            require(
                    "latest-value-kept",
                    SimLedger.latest(expected).equals(SimLedger.latest(consumed)),
                    () -> replica + " shows " + SimLedger.latest(consumed) + ", not " + SimLedger.latest(expected));
        }
    }
}
