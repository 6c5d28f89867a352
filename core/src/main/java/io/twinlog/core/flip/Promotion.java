package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Steps;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.ShrunkCopies;
import io.twinlog.core.producers.Outcomes;
import io.twinlog.core.producers.Settled;
import io.twinlog.core.report.Attention;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a standby the writer. The cuts are made while the old writer's leases run out.
 *
 * <p>No straggler holds up the rest for long, except for {@link DurableCuts}. A partition that is not cut in time stays closed until {@link #finish}
 * has cut it, and a coordinator that was not settled in time settles itself from the stored cuts before it serves.
 */
final class Promotion {
    /** How long a step is repeated for brokers that fail, or that are not ready. */
    private static final Duration PATIENCE = Duration.ofMillis(750);

    /** How long a step waits for brokers that are still at work, or silent. */
    private static final Duration LIMIT = Duration.ofMillis(3500);

    private final Job job;
    private final Link link;
    private Stragglers stragglers;
    private final Findings found = new Findings();
    private final Set<Long> aborting = new HashSet<>();
    private final Set<Integer> leaders = new HashSet<>();
    private boolean transactionsSettled;
    private boolean transactionsWait;

    Promotion(Job job) {
        this.job = job;
        this.link = job.link;
        stragglers = new Stragglers(job.site);
    }

    /** For a link in PROMOTING. */
    CompletableFuture<Link> run(Order order) {
        job.timeline.reached("promoting");
        boolean failover = order.kind() == FlipReport.Kind.FAILOVER;
        Cuts begun = Cuts.begun(link);
        CompletableFuture<Done> fenced = failover ? outlastLeases(order) : completedFuture(Done.DONE);
        CompletableFuture<Done> gaps = failover ? found.readGaps(job.site, link) : completedFuture(Done.DONE);
        if (failover) {
            found.readKeptUntil(job.site, link);
        }
        // During the lease wait, patience costs nothing.
        CompletableFuture<Done> patience = job.sleep(PATIENCE)
                .thenCompose(
                        least -> fenced.applyToEither(job.sleep(LIMIT.minus(PATIENCE.multipliedBy(2))), done -> done));
        return (begun.ending().coordinatorsAbort()
                        ? settleAborting(begun, patience)
                        : cutAndSettle(begun, patience, gaps))
                .thenCompose(cuts -> durable(cuts, null))
                .thenCompose(cuts -> {
                    job.doing(fenced.isDone() ? "opening" : awaited(order));
                    FlipReport report = Reports.of(link, order, cuts.generation(), false, found, Map.of());
                    return commit(Transitions.open(link), cuts, report, fenced.thenApply(safe -> job.timeline.whole()));
                });
    }

    private CompletableFuture<Cuts> cutAndSettle(
            Cuts begun, CompletableFuture<Done> patience, CompletableFuture<Done> gaps) {
        // A switchover that aborts nothing cuts each log at its end, so the coordinators need not wait for the leaders.
        Optional<CompletableFuture<Cuts>> settling =
                begun.ending() == Ending.SWITCHOVER ? Optional.of(settlePhase(begun)) : Optional.empty();
        return cutPhase(patience)
                .thenCompose(cut -> found.starts.isEmpty()
                                && found.uncut(Rounds.partitions(job.site, link))
                                        .isEmpty()
                        ? completedFuture(Done.DONE)
                        : gaps)
                .thenRun(() -> found.keepStartsThatRanAhead(job.site.cluster.topics(link.name()), Set.of()))
                .thenApply(cut -> found.toCuts(begun, Rounds.partitions(job.site, link)))
                .thenCompose(cuts ->
                        settling.isEmpty() ? settlePhase(cuts) : settling.get().thenApply(settled -> cuts));
    }

    /** Each log is cut at its end, so the coordinators need not wait for the leaders. */
    private CompletableFuture<Cuts> settleAborting(Cuts begun, CompletableFuture<Done> patience) {
        return settlePhase(begun)
                .thenCombine(cutPhase(patience), (settled, cut) -> cut)
                .thenCompose(cut -> OutcomeSearch.attempt(job.site, link, found, transactionsSettled))
                .thenApply(judged -> found.toEnds(begun, aborting, Rounds.partitions(job.site, link)));
    }

    private CompletableFuture<Done> cutPhase(CompletableFuture<Done> patience) {
        return job.phase("cut", "cutting the partitions", () -> briefly(patience, this::cutRest));
    }

    private CompletableFuture<Cuts> settlePhase(Cuts cuts) {
        return job.phase("settle", "settling groups and transactions", () -> settle(cuts));
    }

    /**
     * For a link in WRITING: cuts the partitions that stayed closed, and completes the report. Storing a cut raises the link's version, so no
     * other driver can have a partition cut again once it has opened.
     */
    CompletableFuture<Link> finish(Cuts earlier, FlipReport report) {
        found.cuts.putAll(earlier.positions().byPartition());
        found.starts.putAll(earlier.starts().byPartition());
        found.add(report);
        Order late = new Order(
                job.site.randomIds.get(), report.kind(), report.orderedBy(), report.vouched(), 0, report.phaseMs());
        Order order = report.kind() == FlipReport.Kind.FAILOVER && (report.lossless() || report.doubt() != null)
                ? late.judged(report.doubt())
                : late;
        found.outcomes = Outcomes.Stored.of(job.site.cluster, link).outcomes();
        Unjudged.of(job.site, link).ifPresent(stored -> found.aborted.addAll(stored.open()));
        return (earlier.pending().isEmpty() ? awaitCoordinators(earlier) : job.retry(() -> cutPending(earlier)))
                .thenCompose(cuts -> settleGroups(cuts)
                        .thenCompose(settled -> durable(cuts, earlier.pending()))
                        .thenCompose(synced -> commit(
                                Transitions.cutLate(link),
                                cuts,
                                Reports.of(link, order, report.generation(), false, found, Map.of()),
                                completedFuture(report.phaseMs()))));
    }

    /** After a switchover the old writer is the standby, and a log that may have lost its end is compared with that. */
    private CompletableFuture<Cuts> durable(Cuts cuts, @Nullable Set<PartitionId> only) {
        return cuts.ending().isSwitchover()
                ? completedFuture(cuts)
                : new DurableCuts(job, stragglers, leaders, only).make().thenApply(synced -> cuts);
    }

    /**
     * The standby's own seal is this committed state. Only now may the witness be sealed. Each grantor's leases are
     * waited out from its last grant, so a region that died a while ago costs no wait.
     */
    private CompletableFuture<Done> outlastLeases(Order order) {
        if (order.vouched()) {
            return job.timed("lease_wait", () -> outlast(LeaseRules.WAIT.toMillis()));
        }
        CompletableFuture<Done> own = job.call(
                        Address.CONTROLLER,
                        new LeaseCalls.AskSinceGrant(link.spec().id()),
                        Site.QUICK)
                .thenCompose(quiet -> outlast(LeaseRules.left(quiet)));
        CompletableFuture<Done> whole = job.sleep(LeaseRules.WAIT);
        CompletableFuture<Done> standbys = own.exceptionallyCompose(unknown -> whole)
                .applyToEither(whole, done -> done)
                .thenCompose(over -> whole.isDone() ? outlast(0) : completedFuture(over));
        return job.timed("seal", () -> new WitnessSeal(job).make(order))
                .thenCompose(
                        leftMs -> job.timed("lease_wait", () -> outlast(leftMs).thenCompose(over -> standbys)));
    }

    /** @param leftMs of a grantor's last lease; negative once it has ended */
    private CompletableFuture<Done> outlast(long leftMs) {
        found.leaseEnds(job.site.loop.wallMillis() + leftMs);
        return job.sleep(Duration.ofMillis(Math.max(0, leftMs)));
    }

    private String awaited(Order order) {

        return order.vouched() || (job.contacts.witness.line.answers() && !WitnessSeal.isOutOfReach(link, job.contacts))
                ? "waiting out the old writer's lease"
                : "sealing at the witness; if it is gone too or has restarted, repeat the failover with --vouch-peer-dead";
    }

    private CompletableFuture<Done> cutRest() {
        Set<PartitionId> partitions = Rounds.partitions(job.site, link);
        Set<PartitionId> only = found.cuts.isEmpty() ? null : found.uncut(partitions);
        return cut(only, partitions, Site.LONG);
    }

    private CompletableFuture<Cuts> awaitCoordinators(Cuts earlier) {
        return job.until(() -> !Settled.isOwed(job.site.cluster, link))
                .thenCompose(all -> job.retry(() -> OutcomeSearch.run(job.site, link, found)))
                .thenApply(all -> lateEnds(earlier, Set.of()));
    }

    private Cuts lateEnds(Cuts earlier, Set<PartitionId> pending) {
        transactionsSettled = !Settled.isOwed(job.site.cluster, link);
        aborting.addAll(earlier.abortedProducers());
        aborting.addAll(Settled.abortedLate(job.site.cluster, link));
        return found.toEnds(earlier, aborting, pending);
    }

    /** Fails unless there is progress. A pending partition whose topic was deleted needs no cut. */
    private CompletableFuture<Cuts> cutPending(Cuts earlier) {
        stragglers = new Stragglers(job.site);
        Set<PartitionId> pending = Rounds.partitions(job.site, link);
        pending.retainAll(earlier.pending());
        return cut(pending, pending, Site.LONG.dividedBy(3))
                .exceptionally(some -> Done.DONE)
                .thenCompose(cut -> OutcomeSearch.attempt(
                        job.site,
                        link,
                        found,
                        earlier.ending().coordinatorsAbort() && !Settled.isOwed(job.site.cluster, link)))
                .thenApply(judged -> {
                    found.keepStartsThatRanAhead(
                            job.site.cluster.topics(link.name()),
                            earlier.starts().byPartition().keySet());
                    Cuts cuts = earlier.ending().coordinatorsAbort()
                            ? lateEnds(earlier, pending)
                            : found.toCuts(earlier, pending);
                    if (cuts.pending().equals(earlier.pending())) {
                        throw new NoAnswer(cuts.pending().size() + " partitions cannot be cut yet");
                    }
                    return cuts;
                });
    }

    private CompletableFuture<Done> cut(@Nullable Set<PartitionId> only, Set<PartitionId> wanted, Duration timeout) {
        Steps.CutPartitions step = new Steps.CutPartitions(link.at(), only, false);
        return Rounds.ask(
                job.site,
                id -> toEach(step, timeout).apply(id).thenApply(cut -> {
                    if (!cut.positions().byPartition().isEmpty()) {
                        leaders.add(id);
                    }
                    return cut;
                }),
                found::add,
                () -> found.cuts.keySet().containsAll(wanted));
    }

    private <R> IntFunction<CompletableFuture<R>> toEach(Call<R> step, Duration timeout) {
        return id -> stragglers.unlessSilent(id, job.site.call(new Address.Broker(id), step, timeout));
    }

    /** The coordinators of a cluster that resumes still have their transactions, and the shadow is out of date. */
    private CompletableFuture<Cuts> settle(Cuts cuts) {
        if (cuts.ending() == Ending.RESUMPTION) {
            transactionsSettled = true;
            return settleGroups(cuts).thenApply(settled -> cuts);
        }
        Steps.SettleTransactions transactions = new Steps.SettleTransactions(
                link.at(), cuts.lossy(), cuts.abortedProducers(), !cuts.ending().leadersAbort());
        IntFunction<CompletableFuture<Steps.Coordinated>> ask =
                id -> toEach(transactions, Site.LONG).apply(id).thenApply(answer -> {
                    aborting.addAll(answer.aborting());
                    found.attention.addAll(answer.attention());
                    return answer;
                });
        Supplier<CompletableFuture<Done>> round = Rounds.coordinators(job.site, ask, ended -> {});
        Supplier<CompletableFuture<Done>> noted = () -> round.get().thenApply(all -> {
            job.timeline.reached("transactions");
            transactionsSettled = true;
            return all;
        });
        return settleGroups(cuts).thenCombine(briefly(job.sleep(PATIENCE), noted), (one, other) -> {
            transactionsWait = !cuts.ending().leadersAbort() && !transactionsSettled;
            return cuts;
        });
    }

    private CompletableFuture<Done> settleGroups(Cuts cuts) {
        Steps.SettleGroups groups = new Steps.SettleGroups(link.at(), cuts);
        IntFunction<CompletableFuture<Steps.Coordinated>> ask =
                id -> toEach(groups, Site.LONG).apply(id).thenApply(answer -> {
                    found.attention.addAll(answer.attention());
                    return answer;
                });
        if (cuts.lossy()) {
            job.site
                    .cluster
                    .topics(link.name())
                    .forEach(topic -> Attention.ofTopic(topic.name()).ifPresent(found.attention::add));
        }
        return briefly(job.sleep(PATIENCE), Rounds.coordinators(job.site, ask, found.rewoundGroups::addAll));
    }

    /** Repeats a round until it is complete, or until it is time to go on without the stragglers. */
    private CompletableFuture<Done> briefly(CompletableFuture<Done> enough, Supplier<CompletableFuture<Done>> round) {
        return job.retry(() -> enough.isDone() ? enough : round.get()).applyToEither(job.sleep(LIMIT), done -> done);
    }

    private FlipReport judgedAgain(FlipReport report) {
        return ShrunkCopies.doubt(job.site.cluster.attachmentNames(link.name()), link)
                .map(report::doubted)
                .orElse(report);
    }

    /** @param timed the phases, once the move is due */
    private CompletableFuture<Link> commit(
            Transitions.Move move, Cuts cuts, FlipReport report, CompletableFuture<Map<String, Long>> timed) {
        return ReportSlices.store(job, report)
                .thenCompose(slices -> timed.thenCompose(phases -> job.commit(
                        move,
                        () -> new Logbook(job.site, link)
                                .cuts(cuts)
                                .unjudged(cuts, found.leftToJudge(), found.outcomes)
                                .settled(transactionsSettled, cuts.generation())
                                .keptIds(cuts)
                                .unsettled(transactionsWait, cuts.generation())
                                .report(
                                        judgedAgain(report).withTimes(phases, cuts.lossy() ? found.lossWindow() : null),
                                        slices)
                                .attachments())));
    }
}
