package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Policy;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/** P7: on zero-loss topics, a failover that is reported as lossless excuses nothing. */
final class LosslessCheck implements Check {
    private final Evidence evidence;
    private final TransactionCheck transactions;
    private final Set<Long> heldTransactions = ConcurrentHashMap.newKeySet();
    private final LongAdder checked = new LongAdder();

    LosslessCheck(Evidence evidence, TransactionCheck transactions) {
        this.evidence = evidence;
        this.transactions = transactions;
    }

    @Override
    public void examine(PartitionHistory partition) {
        if (!evidence.layout().zeroLoss(evidence.layout().topicOf(partition.number))) {
            return;
        }
        for (Sent sent : partition.sent.values()) {
            if (sent.transaction() != 0) {
                heldTransactions.add(sent.transaction());
            } else if (sent.acknowledged()
                    && allLossless(evidence.excuses().failoversDuring(sent.sentUs(), sent.doneUs()))) {
                checked.increment();
                if (sent.offset() >= 0 && !partition.log.holds(sent) && !partition.cleaned(sent.offset())) {
                    partition.report(Rule.LOSSLESS_RECORD_KEPT, describe(sent) + " is gone after a lossless failover");
                }
            }
        }
        partition.reads.values().forEach(reads -> reads.forEach(read -> requireKept(partition, read)));
    }

    /** An old writer that has come back shows its own copy on its direct listeners, until it rejoins. */
    private void requireKept(PartitionHistory partition, Read read) {
        Role role = read.reader().role();
        Log kept = role.isGroup() || role == Role.COMMITTED_WATCHER ? partition.visible : partition.log;
        if (role == Role.QUARANTINE || kept.holds(read) || partition.cleaned(read.offset())) {
            return;
        }
        Stream<Flip> failovers = evidence.excuses()
                .failoversSeenBy(read)
                .filter(flip -> read.reader().site().isEmpty() || read.atUs() < flip.endUs())
                .filter(flip -> partition
                        .sendOf(read)
                        .filter(sent -> sent.sentUs() < flip.endUs())
                        .isPresent());
        if (allLossless(failovers)) {
            partition.report(Rule.LOSSLESS_READ_KEPT, describe(read) + ", which is gone after a lossless failover");
        }
    }

    @Override
    public void conclude() {
        for (long transaction : heldTransactions) {
            Ended end = evidence.ended().get(transaction);
            if (end != null
                    && end.outcome() == Outcome.COMMITTED
                    && !transactions.committed(transaction).orElse(true)
                    && allLossless(evidence.excuses().failoversDuring(end.beganUs(), end.doneUs()))) {
                evidence.findings()
                        .add(
                                Rule.LOSSLESS_COMMIT_KEPT,
                                TransactionCheck.describeEnd(end) + " is not visible after a lossless failover");
            }
        }
        Profile profile = evidence.layout().profile();
        if (profile.policy().zeroLoss() == Policy.ZeroLoss.BLOCK && !profile.faultsInFlips()) {
            failovers()
                    .filter(flip -> !flip.lossless())
                    .forEach(flip -> evidence.findings()
                            .add(Rule.FAILOVER_LOSSLESS, flip.describe() + " was not reported as lossless"));
        }
    }

    void addTo(Map<String, Number> figures) {
        if (evidence.layout().profile().policy().holds()) {
            figures.put("lossless_failovers", failovers().filter(Flip::lossless).count());
            figures.put("zero_loss_records_checked", checked.sum());
        }
    }

    private Stream<Flip> failovers() {
        return evidence.timeline().flips().stream().filter(Flip::failover);
    }

    private static boolean allLossless(Stream<Flip> failovers) {
        List<Flip> suspects = failovers.toList();
        return !suspects.isEmpty() && suspects.stream().allMatch(Flip::lossless);
    }
}
