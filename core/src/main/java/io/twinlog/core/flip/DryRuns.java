package io.twinlog.core.flip;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Positions;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.sync.Names;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What a flip would report if it ran now. Nothing is changed. */
final class DryRuns {
    private DryRuns() {}

    /** A switchover first catches up, so for it the cuts only show how far the standby is, and nothing is dropped. */
    static CompletableFuture<Operator.Progress> promotion(Site site, Link link, Contacts contacts, Order order) {
        boolean lossy = order.kind() == FlipReport.Kind.FAILOVER;
        Findings found = new Findings();
        Set<PartitionId> partitions = Rounds.partitions(site, link);
        Steps.CutPartitions step = new Steps.CutPartitions(link.at(), null, true, false, order.lossless());
        return Rounds.ask(
                        site,
                        step,
                        Site.LONG,
                        found::add,
                        () -> found.cuts.keySet().containsAll(partitions))
                .handle((all, someArePending) -> Done.DONE)
                .thenCompose(cut -> lossy && order.lossless()
                        ? leaveOutDecided(site, link, found)
                        : lossy ? leaveOutOwed(site, link, found) : CompletableFuture.completedFuture(cut))
                .thenCombine(found.readKeptUntil(site, link), (cut, read) -> cut)
                .thenCombine(found.readGaps(site, link), (cut, read) -> {
                    found.leaseEnds(site.loop.wallMillis() - sinceLeaseMs(link, contacts, order));
                    int generation = link.generation() + 1;
                    FlipReport report =
                            Reports.of(link, order, generation, true, lossy ? found : new Findings(), Map.of());
                    Cuts cuts = found.toCuts(
                            new Cuts(generation, order.ending(false), Positions.NONE, partitions), partitions);
                    return done(Reports.withCuts(report, cuts, site.cluster.topics(link.name())));
                });
    }

    /** Leaders name each transaction that has no marker yet. If a coordinator is silent, all of them stay named. */
    private static CompletableFuture<Done> leaveOutDecided(Site site, Link link, Findings found) {
        Set<Long> aborting = new HashSet<>();
        IntFunction<CompletableFuture<Steps.Coordinated>> ask =
                id -> site.call(new Address.Broker(id), new Steps.ListUndecided(link.at()), Site.LONG)
                        .thenApply(answer -> {
                            aborting.addAll(answer.aborting());
                            found.attention.addAll(answer.attention());
                            return answer;
                        });
        return Rounds.coordinators(site, ask, names -> {})
                .get()
                .thenCompose(all -> OutcomeSearch.attempt(site, link, found, true))
                .handle((all, failure) -> {
                    if (failure == null) {
                        found.sortOpen(aborting);
                    }
                    return Done.DONE;
                });
    }

    /** Leaders know which commits a failover by {@link Bases} finishes only once those are stored. */
    private static CompletableFuture<Done> leaveOutOwed(Site site, Link link, Findings found) {
        if (Bases.of(site.cluster, link).filter(bases -> !bases.judged()).isEmpty()) {
            return CompletableFuture.completedFuture(Done.DONE);
        }
        Map<String, UUID> ids = site.cluster.topics(link.name()).stream()
                .collect(Collectors.toMap(LocalCluster.Topic::name, LocalCluster.Topic::id));
        return site.call(Address.DRIVER, new Bases.TakeBases(link.at()), Site.LONG)
                .handle((bases, failure) -> {
                    found.aborted.removeIf(open -> {
                        UUID topic = ids.get(open.topic());
                        return failure == null
                                && topic != null
                                && bases.commit(new PartitionId(topic, open.partition()), open, -1);
                    });
                    return Done.DONE;
                });
    }

    /** 0 unless it is known to have ended. A writer that must be vouched for may grant its own. */
    private static long sinceLeaseMs(Link link, Contacts contacts, Order order) {
        Renewals last = link.state().mayFailOver() && !order.vouched() ? contacts.renewals() : null;
        return last == null ? 0 : Math.max(0, -last.leftMs());
    }

    static CompletableFuture<Operator.Progress> rejoin(Site site, Link link, Order order, Link writer) {
        List<String> unseen = site.cluster.leaderless().stream()
                .filter(name -> link.spec().coversTopic(name.substring(0, name.lastIndexOf('-'))))
                .toList();
        if (!unseen.isEmpty()) {
            throw new NoAnswer("no broker leads " + Names.some(unseen)
                    + ", so what a rejoin drops is not known; start the brokers that hold them");
        }
        return site.call(Address.DRIVER, new Steps.ReconcileTopics(link.at(), true), Site.LONG)
                .thenCombine(
                        Rounds.askAll(site, new Steps.ReconcilePartitions(link.at(), true), Site.LONG),
                        (topics, brokers) -> {
                            checkAllCompared(site, link, writer, topics.done(), brokers);
                            Findings found = new Findings();
                            found.suffixes.addAll(topics.suffixes());
                            for (Steps.Reconciled answer : brokers) {
                                found.suffixes.addAll(answer.suffixes());
                                found.aborted.addAll(answer.undone());
                            }
                            found.suffixes.removeIf(suffix -> !writer.spec().coversTopic(suffix.topic()));
                            found.aborted.removeIf(aborted -> link.spec().coversTopic(aborted.topic())
                                    && !writer.spec().coversTopic(aborted.topic()));
                            return done(Reports.of(link, order, writer.generation(), true, found, Map.of()));
                        });
    }

    /** A broker answers only for what it leads, and may hear of its election after the driver. */
    private static void checkAllCompared(
            Site site, Link link, Link writer, Set<PartitionId> onWriter, List<Steps.Reconciled> brokers) {
        Set<PartitionId> left = new HashSet<>(onWriter);
        brokers.forEach(answer -> left.removeAll(answer.done()));
        List<String> unseen = site.cluster.topics(link.name()).stream()
                .filter(topic -> writer.spec().coversTopic(topic.name()))
                .flatMap(topic -> IntStream.range(0, topic.partitions())
                        .filter(index -> left.contains(new PartitionId(topic.id(), index)))
                        .mapToObj(index -> topic.name() + "-" + index))
                .toList();
        if (!unseen.isEmpty()) {
            throw new NoAnswer(
                    "no leader has answered for " + Names.some(unseen) + " yet, so what a rejoin drops is not known");
        }
    }

    private static Operator.Progress done(FlipReport report) {
        return new Operator.Progress(report.link(), report.generation(), "dry run", report);
    }
}
