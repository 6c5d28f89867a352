package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Done;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** Makes a standby the writer. The cuts are made while the old writer's leases run out. */
final class Promotion {
    /** How long all partitions wait for the last ones. Those that are later still open by themselves afterwards. */
    private static final Duration PATIENCE = Duration.ofMillis(3500);

    private final Job job;
    private final Link link;
    private final Findings found = new Findings();

    Promotion(Job job) {
        this.job = job;
        this.link = job.link;
    }

    /** For a link in PROMOTING. */
    CompletableFuture<Link> run(Order order) {
        boolean failover = order.kind() == FlipReport.Kind.FAILOVER;
        int generation = link.generation() + 1;
        Set<PartitionId> partitions = Rounds.partitions(job.site, link);
        CompletableFuture<Done> fenced = failover ? outlastLeases(order) : completedFuture(Done.DONE);
        return job.phase("cut", "cutting the partitions", () -> cutMost(partitions))
                .thenApply(cut -> found.toCuts(generation, failover, Rounds.partitions(job.site, link)))
                .thenCompose(cuts -> job.phase("settle", "settling groups and transactions", () -> settle(cuts)))
                .thenCompose(cuts -> {
                    job.doing(
                            job.contacts.witnessFloor().generation() < generation && failover && !order.vouched()
                                    ? "sealing at the witness; if it is gone too, repeat with --vouch-peer-dead"
                                    : "waiting out the old writer's lease");
                    return fenced.thenApply(safe -> cuts);
                })
                .thenCompose(cuts -> commit(
                        Transitions.open(link),
                        cuts,
                        Reports.of(link, order, generation, false, found, job.timeline.phaseMs())));
    }

    /**
     * For a link in WRITING: cuts the partitions that stayed closed. Storing a cut raises the link's version, so no
     * other driver can have a partition cut again once it has opened.
     */
    CompletableFuture<Link> finish(Cuts earlier, FlipReport report) {
        found.cuts.putAll(earlier.positions().byPartition());
        found.add(report);
        Order order = new Order(
                job.site.randomIds.get(), report.kind(), report.orderedBy(), report.vouched(), 0, report.phaseMs());
        return job.retry(() -> cutMore(earlier))
                .thenCompose(cuts -> Rounds.coordinate(job, new Steps.SettleGroups(link.at(), cuts))
                        .thenCompose(rewound -> {
                            found.rewoundGroups.addAll(rewound);
                            FlipReport updated =
                                    Reports.of(link, order, report.generation(), false, found, report.phaseMs());
                            return commit(Transitions.cutLate(link), cuts, updated);
                        }));
    }

    /** The standby's own seal is this committed state. Only now may the witness be sealed, and the wait begin. */
    private CompletableFuture<Done> outlastLeases(Order order) {
        CompletableFuture<?> told = order.vouched()
                ? completedFuture(Done.DONE)
                : job.timeline.time("seal", job.retry(() -> job.contacts.tellWitness(link)));
        return told.thenCompose(done -> job.timeline.time("lease_wait", job.sleep(LeaseRules.WAIT)));
    }

    private CompletableFuture<Done> cutMost(Set<PartitionId> partitions) {
        CompletableFuture<Done> patience = job.sleep(PATIENCE);
        CompletableFuture<Done> all = job.retry(() -> patience.isDone()
                ? patience
                : Rounds.ask(
                        job.site,
                        new Steps.CutPartitions(
                                link.at(), found.cuts.isEmpty() ? null : found.uncut(partitions), false),
                        Site.LONG,
                        found::add,
                        () -> found.cuts.keySet().containsAll(partitions)));
        return all.applyToEither(patience, done -> done);
    }

    /** Fails unless there is progress. A pending partition whose topic was deleted needs no cut. */
    private CompletableFuture<Cuts> cutMore(Cuts earlier) {
        Set<PartitionId> pending = Rounds.partitions(job.site, link);
        pending.retainAll(earlier.pending());
        Steps.CutPartitions step = new Steps.CutPartitions(link.at(), pending, false);
        return Rounds.ask(
                        job.site,
                        step,
                        PATIENCE,
                        found::add,
                        () -> found.uncut(pending).isEmpty())
                .handle((all, failure) -> {
                    Cuts cuts = found.toCuts(earlier.generation(), earlier.lossy(), pending);
                    if (cuts.pending().equals(earlier.pending())) {
                        throw new NoAnswer(cuts.pending().size() + " partitions cannot be cut yet");
                    }
                    return cuts;
                });
    }

    private CompletableFuture<Cuts> settle(Cuts cuts) {
        return Rounds.coordinate(job, new Steps.SettleGroups(link.at(), cuts))
                .thenCombine(
                        Rounds.coordinate(job, new Steps.SettleTransactions(link.at(), cuts.lossy())),
                        (rewound, ended) -> {
                            found.rewoundGroups.addAll(rewound);
                            return cuts;
                        });
    }

    private CompletableFuture<Link> commit(Transitions.Move move, Cuts cuts, FlipReport report) {
        return job.commit(
                move,
                () -> new Logbook(job.site, link).cuts(cuts).report(report).attachments());
    }
}
