package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** P5: every transaction is whole and ends as its producer was told. */
final class TransactionCheck implements Check {
    /** Where one transaction's records ended up. */
    private static final class Fate {
        final List<String> visible = new ArrayList<>();
        final List<String> hidden = new ArrayList<>();

        /** Records that say nothing: compacted, expired, or in a partition where an unclean election tore the transaction. */
        int unknown;

        boolean torn;
    }

    private final Evidence evidence;
    private final Map<Long, Ended> ended;
    private final Map<Long, Fate> fates = new ConcurrentHashMap<>();

    TransactionCheck(Evidence evidence) {
        this.evidence = evidence;
        this.ended = evidence.ended();
    }

    @Override
    public void examine(PartitionHistory partition) {
        if (!partition.transactional) {
            return;
        }
        String name = evidence.layout().name(partition.number) + "@";

        Set<Long> unknown = new HashSet<>();
        for (Sent sent : partition.sent.values()) {
            if (sent.transaction() != 0
                    && (partition.compacted
                            || partition.torn(sent.transaction())
                            || partition.expired(sent.offset()))) {
                unknown.add(sent.id());
                Fate fate = fates.computeIfAbsent(sent.transaction(), t -> new Fate());
                synchronized (fate) {
                    fate.unknown++;
                    fate.torn |= partition.torn(sent.transaction());
                }
            }
        }
        for (Read read : partition.log.records()) {
            if (read.transaction() != 0 && !unknown.contains(read.id())) {
                Fate fate = fates.computeIfAbsent(read.transaction(), t -> new Fate());
                synchronized (fate) {
                    (partition.visible.holds(read) ? fate.visible : fate.hidden).add(name + read.offset());
                }
            }
        }

        partition.reads.forEach((reader, reads) -> {
            if (reader.role().isGroup() || reader.role() == Role.COMMITTED_WATCHER) {
                reads.stream()
                        .filter(read -> read.transaction() != 0 && !partition.visible.holds(read))
                        .forEach(read -> explainRead(partition, read));
            }
        });
    }

    /** Only the lost region's readers may have seen a commit that the failover then undid. */
    private void explainRead(PartitionHistory partition, Read read) {
        Ended end = ended.get(read.transaction());
        if (end == null || end.doneUs() > evidence.timeline().endUs() || partition.torn(end.transaction())) {
            return;
        }
        if (end.outcome() != Outcome.ABORTED && (partition.compacted || partition.expired(read.offset()))) {
            return;
        }
        if (end.outcome() == Outcome.ABORTED
                || evidence.excuses().failoversSeenBy(read).noneMatch(flip -> end.endingUs() < flip.endUs())) {
            partition.report(
                    Rule.ABORTED_RECORD_NEVER_READ,
                    describe(read) + " as committed, but " + describeEnd(end) + " did not survive");
        }
    }

    @Override
    public void conclude() {
        for (Ended end : ended.values()) {
            if (end.doneUs() <= evidence.timeline().endUs()) {
                judge(end, fates.getOrDefault(end.transaction(), new Fate()));
            }
        }
        evidence.general(ExportedAsCommitted.class)
                .map(exported -> ended.get(exported.transaction()))
                .filter(end -> end != null
                        && end.outcome() == Outcome.ABORTED
                        && !fates.getOrDefault(end.transaction(), new Fate()).torn)
                .distinct()
                .forEach(end -> evidence.findings()
                        .add(Rule.SUFFIX_QUARANTINED, "the export calls " + describeEnd(end) + " committed"));
    }

    private void judge(Ended end, Fate fate) {
        Findings findings = evidence.findings();
        String found = describeEnd(end) + " is visible at " + fate.visible + " and aborted at " + fate.hidden;
        if (!fate.visible.isEmpty() && fate.visible.size() != end.records() - fate.unknown) {
            findings.add(Rule.TRANSACTION_WHOLE, found);
        } else if (!fate.visible.isEmpty() && (end.outcome() == Outcome.ABORTED || end.outcome() == Outcome.REFUSED)) {
            findings.add(Rule.TRANSACTION_OUTCOME_KEPT, found);
        } else if (fate.visible.isEmpty()
                && fate.unknown < end.records()
                && end.outcome() == Outcome.COMMITTED
                && evidence.excuses()
                        .failoversDuring(end.endingUs(), end.doneUs())
                        .findAny()
                        .isEmpty()) {
            findings.add(Rule.TRANSACTION_OUTCOME_KEPT, found + ", and no failover followed");
        }
    }

    /** Whether the transaction survived as committed, by its records in other partitions. Asked once all have been examined. */
    Optional<Boolean> committed(long transaction) {
        Ended end = ended.get(transaction);
        Fate fate = fates.getOrDefault(transaction, new Fate());
        return end == null || end.doneUs() > evidence.timeline().endUs() || fate.unknown >= end.records()
                ? Optional.empty()
                : Optional.of(!fate.visible.isEmpty());
    }

    static String describeEnd(Ended end) {
        return "transaction " + Client.describe(end.transaction()) + " (" + end.records() + " records, begun "
                + Clock.format(end.beganUs()) + ", " + end.outcome() + " for its producer " + Clock.format(end.doneUs())
                + (end.error().isEmpty() ? "" : ", by " + end.error()) + ")";
    }
}
