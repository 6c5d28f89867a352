package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.PartitionHistory.describe;
import static io.twinlog.lab.drill.check.TransactionCheck.describeEnd;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** P7: what the other checks let a failover take back, a lossless one must keep. */
record LosslessCheck(Evidence evidence, TransactionCheck transactions) implements Check {
    @Override
    public void examine(PartitionHistory partition) {
        if (failovers().noneMatch(Flip::lossless)) {
            return;
        }
        partition.sent.values().stream().filter(Sent::acknowledged).forEach(sent -> requireKept(partition, sent));
        partition.reads.forEach((reader, reads) -> {
            Role role = reader.role();
            if (role.isGroup() || role == Role.WATCHER || role == Role.COMMITTED_WATCHER) {
                reads.forEach(read -> requireKept(partition, read));
            } else if (role == Role.LOST && flip(reader.index()).lossless()) {
                reads.forEach(read -> partition.report(
                        Rule.LOSSLESS_NOTHING_LOST,
                        "lost names " + Client.describe(read.id()) + " for "
                                + flip(reader.index()).describe()));
            } else if (role == Role.REPLAY_SCANNER && !evidence.excuses().lossAllowed(0, Long.MAX_VALUE)) {
                reads.forEach(read ->
                        partition.report(Rule.LOSSLESS_NOTHING_LOST, describe(read) + ", which the replay wrote"));
            }
        });
    }

    /** An open transaction's records count too: they are aborted, but stay in the log. */
    private void requireKept(PartitionHistory partition, Sent sent) {
        if (partition.log.holds(sent)
                || partition.tears.discarded(sent)
                || partition.afterFinalReading(sent.offset(), sent.doneUs())) {
            return;
        }
        culprit(evidence.excuses()
                        .failoversDuring(sent.sentUs(), sent.doneUs())
                        .filter(flip -> sent.offset() >= partition.sharedBelow(flip)))
                .filter(flip -> !partition.cleaned(sent.offset()) || sent.doneUs() < flip.startUs())
                .ifPresent(flip -> partition.report(
                        Rule.LOSSLESS_RECORD_KEPT, describe(sent) + " is gone after " + flip.describe()));
    }

    private void requireKept(PartitionHistory partition, Read read) {
        boolean stored = partition.log.holds(read);
        if (stored ? !undone(partition, read) : !gone(partition, read)) {
            return;
        }
        long sentUs = partition.sendOf(read).map(Sent::sentUs).orElse(0L);
        culprit(evidence.excuses()
                        .failoversSeenBy(read)
                        .filter(flip -> sentUs < flip.endUs())
                        .filter(flip -> stored || read.offset() >= partition.sharedBelow(flip)))
                .ifPresent(flip -> partition.report(
                        Rule.LOSSLESS_READ_KEPT,
                        describe(read) + ", which is " + (stored ? "aborted" : "gone") + " after " + flip.describe()));
    }

    private static boolean gone(PartitionHistory partition, Read read) {
        return !partition.tears.discarded(read) && (!partition.cleaned(read.offset()) || partition.surelyLost(read));
    }

    /** Whether a read-committed reader was given what is now aborted. The cleaner may run between the two final readings. */
    private boolean undone(PartitionHistory partition, Read read) {
        Ended end = evidence.ended().get(read.transaction());
        return read.reader().role() != Role.WATCHER
                && end != null
                && end.doneUs() <= evidence.timeline().endUs()
                && !partition.compacted
                && !partition.visible.holds(read)
                && !partition.torn(read.transaction());
    }

    @Override
    public void conclude() {
        for (Ended end : lostCommits()) {
            culprit(evidence.excuses().failoversDuring(end.endingUs(), end.doneUs()))
                    .ifPresent(flip -> report(
                            Rule.LOSSLESS_COMMIT_KEPT, describeEnd(end) + " is not visible after " + flip.describe()));
        }
        evidence.general(Accounted.class)
                .filter(account ->
                        flip(account.flip()).lossless() && !account.unknown().isEmpty())
                .forEach(account -> report(
                        Rule.LOSSLESS_NOTHING_LOST,
                        "lost is incomplete for " + flip(account.flip()).describe() + ": " + account.unknown()));
        if (evidence.layout().profile().sync()) {
            judgeOrders();
        }
    }

    /** A busy machine can degrade the link before any one failover, but a drill that never meets P7 has not tested it. */
    private void judgeOrders() {
        failovers()
                .filter(flip -> flip.lossy() && !flip.lossAccepted())
                .forEach(flip -> report(
                        Rule.LOSS_NEEDS_CONSENT, flip.describe() + " was not lossless, and needed no --accept-loss"));
        if (failovers()
                        .anyMatch(flip -> flip.step() != Step.FAILOVER_LAGGING
                                && flip.step() != Step.FAILOVER_DEGRADED
                                && flip.step() != Step.FAILOVER_UNCLEAN)
                && failovers().noneMatch(flip -> flip.lossless() && !flip.lossAccepted())) {
            report(Rule.FAILOVER_LOSSLESS, "no failover was lossless at its first order");
        }
    }

    private List<Ended> lostCommits() {
        return evidence.ended().values().stream()
                .filter(end -> end.outcome() == Outcome.COMMITTED
                        && !transactions.committed(end.transaction()).orElse(true))
                .toList();
    }

    void addTo(Map<String, Number> figures) {
        figures.put("commits_lost", lostCommits().size());
        if (evidence.layout().profile().checksLossless()) {
            figures.put("lossless_failovers", failovers().filter(Flip::lossless).count());
            figures.put("lossy_failovers", failovers().filter(Flip::lossy).count());
        }
    }

    /** The first of the failovers that could have taken something, unless a lossy one is among them. */
    private static Optional<Flip> culprit(Stream<Flip> suspects) {
        List<Flip> all = suspects.toList();
        return all.stream().anyMatch(Flip::lossy)
                ? Optional.empty()
                : all.stream().findFirst();
    }

    private void report(Rule rule, String what) {
        evidence.findings().add(rule, what);
    }

    private Flip flip(int index) {
        return evidence.timeline().flips().get(index);
    }

    private Stream<Flip> failovers() {
        return evidence.timeline().flips().stream().filter(Flip::failover);
    }
}
