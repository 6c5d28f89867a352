package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.Access;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.agent.records.ProducerNotes;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.mirror.Alignment;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** Tells the driver of a rejoin which partitions are a prefix of the writer's. Their alignment does the work. */
public final class Reconciler {
    private static final long WAIT_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long POLL_NANOS = TimeUnit.MILLISECONDS.toNanos(20);

    private final Broker broker;
    private final Absences absences;
    private final Function<Link, Collection<Copy>> copies;

    public Reconciler(Broker broker, Absences absences, Function<Link, Collection<Copy>> copies) {
        this.broker = broker;
        this.absences = absences;
        this.copies = copies;
        broker.calls().serve(Steps.ReconcilePartitions.class, Access.NODE, (call, caller) -> {
            Link link = broker.awaitLink(call.link());
            return call.dryRun() ? foresee(link) : reconcile(link);
        });
    }

    private Steps.Reconciled reconcile(Link link) {
        broker.service(ProducerNotes.class).testify(link);
        long deadline = System.nanoTime() + WAIT_NANOS;
        Map<Leader, SourceLogs.SourceLog> aligned = new HashMap<>();
        while (true) {
            for (Copy copy : copies.apply(link)) {
                Tap tap = copy.tap();
                if (copy.shadow == null && tap != null && copy.leader.followersReach(0)) {
                    aligned.put(copy.leader, tap.source());
                }
            }
            aligned.keySet().removeIf(leader -> !leader.leads());
            if (aligned.keySet().containsAll(Leader.of(broker, link)) || System.nanoTime() - deadline > 0) {
                break;
            }
            LockSupport.parkNanos(POLL_NANOS);
        }
        absences.note(
                link,
                link.generation(),
                aligned.keySet(),
                leader -> new Plan.Past(
                        leader.id(),
                        Objects.requireNonNull(aligned.get(leader))
                                .past(link.generation())
                                .withErasOf(Logs.lineage(leader.log()))));
        Set<TopicPartition> names = aligned.keySet().stream().map(Leader::name).collect(Collectors.toSet());
        List<Suffix> suffixes = broker.service(Quarantine.class).saved(link.name(), link.generation()).stream()
                .filter(suffix -> names.contains(new TopicPartition(suffix.topic(), suffix.partition())))
                .toList();
        List<AbortedTransaction> undone = Losses.recorded(broker, link, Losses.Kind.TRUNCATION)
                .flatMap(event -> event.abortedTransactions().stream())
                .filter(aborted -> names.contains(new TopicPartition(aborted.topic(), aborted.partition())))
                .toList();
        return new Steps.Reconciled(
                aligned.keySet().stream().map(Leader::id).collect(Collectors.toSet()), suffixes, undone);
    }

    private Steps.Reconciled foresee(Link link) {
        List<Leader> leaders = Leader.of(broker, link);
        Set<PartitionId> done = new HashSet<>();
        List<Suffix> suffixes = new ArrayList<>();
        List<AbortedTransaction> undone = new ArrayList<>();
        if (leaders.isEmpty()) {
            return new Steps.Reconciled(done, suffixes);
        }
        Sources sources = new Sources(
                broker,
                link.spec(),
                leaders.stream().map(leader -> leader.name().topic()).collect(Collectors.toSet()));
        Map<Integer, Map<Leader, Sources.Route>> byBroker = new HashMap<>();
        for (Leader leader : leaders) {
            sources.find(leader.name().topic(), leader.id())
                    .ifPresent(route -> byBroker.computeIfAbsent(route.leader(), id -> new LinkedHashMap<>())
                            .put(leader, route));
        }
        Map<Collection<Leader>, CompletableFuture<SourceLogs.Described>> answers = new HashMap<>();
        byBroker.values()
                .forEach(routes -> answers.put(
                        routes.keySet(),
                        CompletableFuture.supplyAsync(
                                () -> sources.describe(
                                        routes,
                                        leader -> leader,
                                        writers ->
                                                broker.service(Restores.class).suspects(link, writers)),
                                broker.threads().workers())));
        answers.forEach((asked, answer) -> {
            SourceLogs.Described described = Futures.await(answer);
            Iterator<SourceLogs.@Nullable SourceLog> logs = described.logs().iterator();
            for (Leader leader : asked) {
                SourceLogs.SourceLog source = logs.next();
                if (source != null) {
                    Alignment.Log own = Logs.describe(
                            leader.log(), log -> 0, source.log().lineage().eras());
                    int generation = described.state().generation();
                    long keepBelow = Alignment.of(
                                    own,
                                    source.log(),
                                    generation,
                                    source.forOldWriter(generation).cutIn(own.lineage()))
                            .keepBelow();
                    done.add(leader.id());
                    if (keepBelow < own.lineage().end() && !own.lineage().isEmpty()) {
                        suffixes.add(leader.range(keepBelow, own.lineage().end()));
                        undone.addAll(broker.service(Quarantine.class)
                                .undoneCommits(link, generation, leader.log(), keepBelow));
                    }
                }
            }
        });
        for (Leader leader : leaders) {
            if (!done.contains(leader.id()) && sources.has(leader.name(), leader.id())) {
                throw new NoAnswer(
                        "the writer has yet to open " + leader.name() + ", so what a rejoin drops is not known");
            }
        }
        return new Steps.Reconciled(leaders.stream().map(Leader::id).collect(Collectors.toSet()), suffixes, undone);
    }
}
