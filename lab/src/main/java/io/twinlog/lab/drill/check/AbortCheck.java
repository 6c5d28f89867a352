package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.TransactionCheck.describeEnd;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** P5 and P6: a transaction that lies across a failover's cut is aborted, and the failover's and the rejoin's reports say so. */
record AbortCheck(Evidence evidence) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        if (!partition.transactional) {
            return;
        }
        evidence.timeline().flips().forEach(flip -> requireListTrue(partition, flip));
        if (partition.compacted) {
            return;
        }
        Set<Long> begun = new HashSet<>();
        for (Read first : partition.log.records()) {
            Ended end = evidence.ended().get(first.transaction());
            if (end != null
                    && begun.add(first.transaction())
                    && !partition.torn(end.transaction())
                    && !partition.expired(first.offset())) {
                evidence.timeline().flips().stream()
                        .filter(flip -> flip.failover()
                                && end.beganUs() < flip.endUs()
                                && !Excuses.pastCut(flip, partition.number, first.offset()))
                        .findFirst()
                        .ifPresent(flip -> judge(partition, flip, first, end));
            }
        }
    }

    /** @param flip the first failover whose cut lies after the transaction's first record here */
    private void judge(PartitionHistory partition, Flip flip, Read first, Ended end) {
        String open = describeEnd(end) + " was open from offset " + first.offset() + ", but ";
        if (partition.visible.holds(first)) {
            if (end.endingUs() > flip.endUs()) {
                partition.report(Rule.OPEN_TRANSACTION_ABORTED, open + "it could commit after " + flip.describe());
            }
            return;
        }
        boolean cutOpen = end.outcome() == Outcome.COMMITTED
                || end.endingUs() > flip.endUs()
                || (flip.step() != Step.FAILOVER_ISOLATED && end.endingUs() > flip.startUs());
        if (cutOpen && !listed(partition, flip.aborted(), first)) {
            partition.report(Rule.ABORT_REPORTED, open + flip.describe() + " does not list it");
        }
        if (end.outcome() == Outcome.COMMITTED
                && partition.tears.lowest(end.beganUs(), flip.startUs()).isEmpty()
                && evidence.excuses().lostWithPowerFrom(flip, partition.number) == Long.MAX_VALUE
                && servedAsCommitted(partition, flip, first)) {
            evidence.excuses()
                    .rejoinAfter(flip)
                    .filter(rejoin -> !listed(partition, rejoin.undone(), first))
                    .ifPresent(rejoin -> partition.report(
                            Rule.UNDONE_COMMIT_REPORTED,
                            open + "the rejoin after " + flip.describe()
                                    + " does not list it as committed and undone"));
        }
    }

    /** Only this shows that the old writer had written the commit's marker. */
    private static boolean servedAsCommitted(PartitionHistory partition, Flip flip, Read first) {
        return partition.readsOf(Role.COMMITTED_WATCHER.at(flip.from())).stream()
                .anyMatch(first::sameRecord);
    }

    /** If an unclean election lost a marker, Kafka takes the producer's next transaction for the rest of that one. */
    private static boolean listed(PartitionHistory partition, Map<Integer, Set<Long>> list, Read first) {
        Set<Long> offsets = list.getOrDefault(partition.number, Set.of());
        return offsets.contains(first.offset())
                || offsets.stream()
                        .flatMap(offset -> partition.log.at(offset).stream())
                        .anyMatch(earlier -> Client.ownerOf(earlier.id()).equals(Client.ownerOf(first.id()))
                                && partition.torn(earlier.transaction()));
    }

    private static void requireListTrue(PartitionHistory partition, Flip flip) {
        for (long offset : flip.aborted().getOrDefault(partition.number, Set.of())) {
            if (partition.visible.at(offset).isPresent()
                    || (partition.log.at(offset).isEmpty() && !partition.cleaned(offset))) {
                partition.report(
                        Rule.ABORT_REPORTED,
                        flip.describe() + " lists a transaction from offset " + offset
                                + " as aborted, but a read-committed consumer finds "
                                + partition.visible.describe(offset) + " there, and the log holds "
                                + partition.log.describe(offset));
            }
        }
    }
}
