package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** P5: every transaction is whole, ends as its producer was told, and is reported if it was cut. */
final class TransactionCheck implements Check {
    /** Where one transaction's records ended up. */
    private static final class Fate {
        final List<String> visible = new ArrayList<>();
        final List<String> hidden = new ArrayList<>();
    }

    private final Evidence evidence;
    private final Map<Long, Ended> ended;
    private final Map<Long, Fate> fates = new ConcurrentHashMap<>();

    TransactionCheck(Evidence evidence) {
        this.evidence = evidence;
        this.ended = evidence.general(Ended.class).collect(Collectors.toMap(Ended::transaction, e -> e));
    }

    @Override
    public void examine(PartitionHistory partition) {
        if (!partition.transactional) {
            return;
        }
        String name = evidence.layout().name(partition.number) + "@";
        Set<Long> begun = new HashSet<>();
        for (Read read : partition.log.records()) {
            if (read.transaction() != 0) {
                Fate fate = fates.computeIfAbsent(read.transaction(), t -> new Fate());
                synchronized (fate) {
                    (partition.visible.holds(read) ? fate.visible : fate.hidden).add(name + read.offset());
                }
                if (begun.add(read.transaction())) {
                    requireListed(partition, read);
                }
            }
        }
        evidence.timeline().flips().forEach(flip -> requireListTrue(partition, flip));
        partition.reads.forEach((reader, reads) -> {
            if (reader.role() == Role.GROUP || reader.role() == Role.COMMITTED_WATCHER) {
                reads.stream()
                        .filter(read -> read.transaction() != 0 && !partition.visible.holds(read))
                        .forEach(read -> explainRead(partition, read));
            }
        });
    }

    /** A transaction that lies across a failover's cut must be in its report. */
    private void requireListed(PartitionHistory partition, Read first) {
        Ended end = ended.get(first.transaction());
        if (end == null || partition.visible.holds(first) || torn(end)) {
            return;
        }
        evidence.timeline().flips().stream()
                .filter(flip -> !Excuses.pastCut(flip, partition.number, first.offset()))
                .findFirst()
                .filter(flip -> flip.failover()
                        && (end.outcome() == Outcome.COMMITTED
                                || end.endingUs() > flip.endUs()
                                || (flip.step() != Step.FAILOVER_ISOLATED && end.endingUs() > flip.startUs())))
                .filter(flip -> !listed(partition, flip, first))
                .ifPresent(flip -> partition.report(
                        Rule.ABORT_REPORTED,
                        describeEnd(end) + " was open from offset " + first.offset() + ", but " + flip.describe()
                                + " does not list it"));
    }

    /** If an unclean election lost a marker, Kafka takes the producer's next transaction for the rest of that one. */
    private boolean listed(PartitionHistory partition, Flip flip, Read first) {
        Set<Long> offsets = flip.aborted().getOrDefault(partition.number, Set.of());
        return offsets.contains(first.offset())
                || offsets.stream()
                        .flatMap(offset -> partition.log.at(offset).flatMap(partition::sendOf).stream())
                        .anyMatch(earlier -> Client.ownerOf(earlier.id()).equals(Client.ownerOf(first.id()))
                                && evidence.excuses().tornNear(earlier.doneUs()));
    }

    private void requireListTrue(PartitionHistory partition, Flip flip) {
        for (long offset : flip.aborted().getOrDefault(partition.number, Set.of())) {
            if (partition.visible.at(offset).isPresent()
                    || partition.log.at(offset).isEmpty()) {
                partition.report(
                        Rule.ABORT_REPORTED,
                        flip.describe() + " lists a transaction from offset " + offset
                                + " as aborted, but a read-committed consumer finds "
                                + partition.visible.describe(offset) + " there, and the log holds "
                                + partition.log.describe(offset));
            }
        }
    }

    /** Only the lost region's readers may have seen a commit that the failover then undid. */
    private void explainRead(PartitionHistory partition, Read read) {
        Ended end = ended.get(read.transaction());
        if (end == null || end.doneUs() > evidence.timeline().endUs() || torn(end)) {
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
            if (end.doneUs() <= evidence.timeline().endUs() && !torn(end)) {
                judge(end, fates.getOrDefault(end.transaction(), new Fate()));
            }
        }
        evidence.general(ExportedAsCommitted.class)
                .map(exported -> ended.get(exported.transaction()))
                .filter(end -> end != null && end.outcome() == Outcome.ABORTED && !torn(end))
                .distinct()
                .forEach(end -> evidence.findings()
                        .add(Rule.SUFFIX_QUARANTINED, "the export calls " + describeEnd(end) + " committed"));
    }

    private void judge(Ended end, Fate fate) {
        Findings findings = evidence.findings();
        String found = describeEnd(end) + " is visible at " + fate.visible + " and aborted at " + fate.hidden;
        if (!fate.visible.isEmpty() && fate.visible.size() != end.records()) {
            findings.add(Rule.TRANSACTION_WHOLE, found);
        } else if (!fate.visible.isEmpty() && (end.outcome() == Outcome.ABORTED || end.outcome() == Outcome.REFUSED)) {
            findings.add(Rule.TRANSACTION_OUTCOME_KEPT, found);
        } else if (fate.visible.isEmpty()
                && end.outcome() == Outcome.COMMITTED
                && evidence.excuses()
                        .failoversDuring(end.endingUs(), end.doneUs())
                        .findAny()
                        .isEmpty()) {
            findings.add(Rule.TRANSACTION_OUTCOME_KEPT, found + ", and no failover followed");
        }
    }

    private boolean torn(Ended end) {
        // Markers are written after the producer has its answer.
        return evidence.excuses().torn(end.beganUs(), end.doneUs() + Clock.SECOND_US);
    }

    private static String describeEnd(Ended end) {
        return "transaction " + Client.describe(end.transaction()) + " (" + end.records() + " records, begun "
                + Clock.format(end.beganUs()) + ", " + end.outcome() + " for its producer " + Clock.format(end.doneUs())
                + ")";
    }
}
