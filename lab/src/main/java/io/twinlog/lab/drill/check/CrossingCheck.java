package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.check.TransactionCheck.describeEnd;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.Event.Sent;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Flip;
import java.util.Comparator;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * P5 and P7: a switchover costs no transaction, a lossless failover only those that were open, and a lossy one leaves at most a
 * commit's outcome unknown.
 */
final class CrossingCheck implements Check {
    /** Kafka's default for a transaction. */
    private static final long TIMEOUT_US = 60 * Clock.SECOND_US;

    private final Evidence evidence;
    private final Timeline timeline;

    /** Of transactors, which flush before they choose to abort. A pipeline's rebalance fails its sends too. */
    private final Set<Long> withFailedSend = ConcurrentHashMap.newKeySet();

    private final Set<Long> pastSequenceGap = ConcurrentHashMap.newKeySet();
    private final Set<Long> inDoubt = new HashSet<>();

    CrossingCheck(Evidence evidence) {
        this.evidence = evidence;
        timeline = evidence.timeline();
    }

    @Override
    public void examine(PartitionHistory partition) {
        partition.sent.values().stream()
                .filter(sent ->
                        !sent.acknowledged() && Client.ownerOf(sent.id()).role() == Client.Role.TRANSACTOR)
                .forEach(sent -> {
                    withFailedSend.add(sent.transaction());
                    if (followsDiscarded(partition, sent)) {
                        pastSequenceGap.add(sent.transaction());
                    }
                });
        for (Flip flip : timeline.flips()) {
            Set<Long> aborted = flip.aborted().getOrDefault(partition.number, Set.of());
            if (!flip.failover() && !aborted.isEmpty()) {
                partition.report(Rule.OPEN_TRANSACTION_GOES_ON, flip.describe() + " aborted those from " + aborted);
            }
        }
    }

    /** Whether an unclean election discarded the last record that this producer had got into the partition. */
    private static boolean followsDiscarded(PartitionHistory partition, Sent sent) {
        return partition.sent.values().stream()
                .filter(earlier -> earlier.acknowledged() && earlier.sentUs() < sent.sentUs())
                .filter(earlier -> Client.ownerOf(earlier.id()).equals(Client.ownerOf(sent.id())))
                .max(Comparator.comparingLong(Sent::sentUs))
                .filter(last -> partition.tears.discarded(last) && !partition.log.holds(last))
                .isPresent();
    }

    @Override
    public void conclude() {
        for (Ended end : evidence.ended().values()) {
            if (end.outcome() == Outcome.REFUSED || withFailedSend.contains(end.transaction())) {
                explainFailed(end);
            }
        }
    }

    private void explainFailed(Ended end) {
        long sinceUs = lastCommitBeganUs(end);
        if (hasAnotherCause(end, sinceUs)) {
            return;
        }
        during(end, flip -> !flip.failover())
                .ifPresent(flip -> evidence.findings()
                        .add(Rule.OPEN_TRANSACTION_GOES_ON, describeEnd(end) + " met " + flip.describe()));
        if (pastSequenceGap.contains(end.transaction())
                && Client.ownerOf(end.transaction()).usesFirstTransactionProtocol()
                && end.error().contains(".OutOfOrderSequenceException")) {
            // It keeps its epoch, so Kafka refuses its next write there however much later that comes.
            return;
        }
        timeline.flips().stream()
                .filter(flip -> flip.lossless() && flip.endUs() > sinceUs && flip.endUs() < end.beganUs())
                .forEach(flip -> evidence.findings()
                        .add(
                                Rule.LOSSLESS_PRODUCER_KEPT,
                                describeEnd(end) + " failed, although it began after " + flip.describe()));
    }

    /** The rule that a fatal error breaks, if nothing explains it. */
    Rule brokenBy(Failed failure) {
        return lastEnded(failure.client(), failure.atUs())
                        .flatMap(end -> during(end, Flip::lossless))
                        .isPresent()
                ? Rule.LOSSLESS_PRODUCER_KEPT
                : Rule.NO_FATAL_ERROR;
    }

    /** A producer of the first protocol is fenced if a lossy failover's new writer cannot judge its commit. Each explains one error. */
    boolean explain(Failed failure) {
        return failure.client().usesFirstTransactionProtocol()
                && failure.error().contains(".ProducerFencedException")
                && lastEnded(failure.client(), failure.atUs())
                        .filter(end -> end.outcome() == Outcome.UNKNOWN
                                && during(end, Flip::lossy).isPresent()
                                && inDoubt.add(end.transaction()))
                        .isPresent();
    }

    int inDoubt() {
        return inDoubt.size();
    }

    private long lastCommitBeganUs(Ended end) {
        return evidence.ended().values().stream()
                .filter(earlier -> earlier.outcome() == Outcome.COMMITTED
                        && earlier.doneUs() <= end.beganUs()
                        && Client.ownerOf(earlier.transaction()).equals(Client.ownerOf(end.transaction())))
                .mapToLong(Ended::beganUs)
                .max()
                .orElse(Long.MIN_VALUE);
    }

    /**
     * A lossless failover that it met, a lossy one since its producer last began a transaction that committed, or a fault in that
     * time that ends one on stock Kafka too: by an unclean election, by the transaction's timeout, or by costing a pipeline's
     * member its partitions.
     */
    private boolean hasAnotherCause(Ended end, long sinceUs) {
        return during(end, Flip::lossless).isPresent()
                || timeline.flips().stream()
                        .anyMatch(flip -> flip.lossy() && flip.endUs() > sinceUs && flip.startUs() < end.doneUs())
                || timeline.faults().stream()
                        .filter(fault -> fault.endUs() > sinceUs && fault.startUs() < end.doneUs())
                        .anyMatch(fault -> fault.unclean()
                                || end.doneUs() - end.beganUs() >= TIMEOUT_US
                                || (Client.ownerOf(end.transaction()).role() != Client.Role.TRANSACTOR
                                        && Excuses.mayHideBrokers(fault)));
    }

    private Optional<Flip> during(Ended end, Predicate<Flip> kind) {
        return timeline.flips().stream()
                .filter(flip -> kind.test(flip) && end.beganUs() < flip.endUs() && end.doneUs() > flip.startUs())
                .findFirst();
    }

    private Optional<Ended> lastEnded(Client client, long untilUs) {
        return evidence.ended().values().stream()
                .filter(end -> Client.ownerOf(end.transaction()).equals(client) && end.doneUs() <= untilUs)
                .max(Comparator.comparingLong(Ended::doneUs));
    }
}
