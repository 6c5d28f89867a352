package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Steps;
import io.twinlog.core.call.Store;
import io.twinlog.core.flip.RejoinProgress.Step;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Makes a cluster in REJOINING a whole standby: an old writer, or the standby of a new or widened link. */
final class Rejoin {
    private static final long LONGEST_HEAD_START_MS = 1000;

    private final Job job;
    private final Link link;
    private final Driver.Archive archive;
    private final RejoinProgress progress;
    private final Findings found;

    Rejoin(Job job, Driver.Archive archive) {
        this.job = job;
        this.link = job.link;
        this.archive = archive;
        progress = RejoinProgress.of(link, job.timeline.rejoin);
        job.timeline.rejoin = progress;
        found = progress.found;
    }

    /** It lets the writer open and clients cross, so that its epoch jump does not slow the brokers that redirect clients. */
    CompletableFuture<?> run(Pilot pilot) {
        TakeBack takeBack = new TakeBack(job, pilot);
        LinkVersion at = link.at();
        Order order = link.state().order();
        if (order != null && link.state().takingBack()) {
            return takeBack.finish(order);
        }
        if (order != null && link.state().hold() != null) {
            return takeBack.decide(order);
        }
        if (order != null && link.state().justHandedOver()) {
            takeBack.afterTimeout(order);
        }
        if (link.state().turnsRound() && !LateRaise.applies(job.site.cluster, link)) {
            // Nothing is copied before the raise.
            job.retry(() -> raise(job));
        }
        job.doing(link.spec().paused() ? "waiting for the link to be resumed" : "waiting to hear from the writer");
        return job.until(() -> !link.spec().paused()
                        && job.contacts.peerIs(peer -> peer.inOffice()
                                && peer.generation() == link.generation()
                                && !Reactions.isArmedWrongly(link.state(), peer)))
                .thenCompose(open -> job.sleep(clientsHeadStart()))
                .thenCompose(crossed -> takeBack.awaitLeasedWriter())
                .thenCompose(leased -> progress.once(
                        Step.OWN_GENERATION, () -> LateRaise.run(job).thenCompose(most -> endOwnGeneration(job))))
                .thenCompose(ended -> progress.once(Step.TOPICS, this::reconcileTopics))
                .thenCompose(matched -> progress.once(Step.PARTITIONS, this::reconcilePartitions))
                .thenCompose(truncated -> progress.once(Step.GROUPS, this::reconcileGroups))
                .thenCompose(replaced -> job.phase(
                        "usable_point",
                        "catching up to a recovery point",
                        () -> job.call(Address.DRIVER, new Steps.AwaitUsablePoint(at), Site.LONG)))
                .thenCompose(usable -> findLostCommits())
                .thenCompose(judged -> follow());
    }

    /** As late as it can be, since producers ask the new writer when they please. A switchover loses none. */
    private CompletableFuture<?> findLostCommits() {
        Order order = link.state().order();
        return order == null || order.kind() != FlipReport.Kind.REJOIN
                ? CompletableFuture.completedFuture(Done.DONE)
                : job.retry(() -> job.call(Address.DRIVER, new Steps.FindLostCommits(link.at()), Site.LONG))
                        .thenAccept(lost -> found.lostCommits.addAll(lost.transactionalIds()));
    }

    /** The jump's work grows with the partitions, and a link with few has no need to be unprotected for longer. */
    private Duration clientsHeadStart() {
        if (!link.state().justHandedOver() || link.state().turnsRound()) {
            return Duration.ZERO;
        }
        return Duration.ofMillis(Math.min(LONGEST_HEAD_START_MS, job.site.cluster.partitions(link) / 2));
    }

    /** Leaves nothing running of what this cluster did as the writer. */
    static CompletableFuture<Done> endOwnGeneration(Job job) {
        LinkVersion at = job.link.at();
        return raiseEpochs(job)
                .thenCompose(raised -> job.phase(
                        "retire_transactions",
                        "overwriting old transactions",
                        Rounds.coordinators(job.site, new Steps.RetireTransactions(at), names -> {})));
    }

    static CompletableFuture<Done> raiseEpochs(Job job) {
        return job.phase("raise_epochs", "raising leader epochs", () -> raise(job));
    }

    private static CompletableFuture<Done> raise(Job job) {
        return job.call(Address.CONTROLLER, new Store.RaiseEpochs(job.link.at()), Site.LONG);
    }

    private CompletableFuture<?> reconcileTopics() {
        return job.phase(
                "topics",
                "matching the writer's topics",
                () -> job.call(Address.DRIVER, new Steps.ReconcileTopics(link.at(), false), Site.LONG)
                        .thenAccept(topics -> found.suffixes.addAll(topics.suffixes())));
    }

    private CompletableFuture<Done> reconcileGroups() {
        return job.phase(
                "groups",
                "replacing group offsets",
                Rounds.coordinators(job.site, new Steps.ReconcileGroups(link.at()), names -> {}));
    }

    private CompletableFuture<Done> reconcilePartitions() {
        Set<PartitionId> done = new HashSet<>();
        return job.phase("partitions", "finding each partition's common prefix", () -> {
            Set<PartitionId> partitions = Rounds.partitions(job.site, link);
            Consumer<Steps.Reconciled> collect = answer -> {
                done.addAll(answer.done());
                found.suffixes.addAll(answer.suffixes());
                found.aborted.addAll(answer.undone());
            };
            Steps.ReconcilePartitions step = new Steps.ReconcilePartitions(link.at(), false);
            return Rounds.ask(job.site, step, Site.LONG, collect, () -> done.containsAll(partitions));
        });
    }

    private CompletableFuture<List<Event>> events(String kind) {
        return job.retry(() -> job.site.onLoop(archive.events(link.name(), kind)))
                .thenApply(events -> events.stream()
                        .filter(event -> event.generation() == link.generation()
                                && event.kind().equals(kind))
                        .toList());
    }

    private CompletableFuture<Boolean> wasUnacknowledged() {
        return events(Event.UNACKNOWLEDGED)
                .thenCompose(verdicts -> verdicts.isEmpty()
                        ? CompletableFuture.completedFuture(false)
                        : events(Event.BELOW_CUT).thenApply(List::isEmpty));
    }

    /** The history also has what was dropped under an earlier driver or leader. */
    private CompletableFuture<Link> follow() {
        Order order = link.state().order();
        if (order == null || order.kind() != FlipReport.Kind.REJOIN) {
            return job.commit(
                    Transitions.follow(link),
                    () -> new Logbook(job.site, link).compared().attachments());
        }
        return events("truncation")
                .thenAccept(events -> events.forEach(event -> found.suffixes.addAll(event.ranges())))
                .thenCompose(added -> wasUnacknowledged())
                .thenCompose(lossless -> {
                    Order judged = lossless ? order.judged(null) : order;
                    if (judged.lossless()) {
                        // A marker follows its decision's receipt, so the new writer has finished each of these.
                        found.aborted.clear();
                        // A later job may find the verdict withdrawn, and need them.
                        job.timeline.rejoin = null;
                    }
                    job.timeline.lap("report");
                    FlipReport report = Reports.of(link, judged, link.generation(), false, found, job.timeline.whole());
                    return ReportSlices.store(job, report)
                            .thenCompose(slices -> job.commit(
                                    Transitions.follow(link),
                                    () -> new Logbook(job.site, link)
                                            .compared()
                                            .report(report, slices)
                                            .attachments()));
                });
    }
}
