package io.twinlog.agent.mirror.align;

import static io.twinlog.agent.mirror.align.Attempts.orPostpone;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.OwnRecords;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Copy.Attempt;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.lossy.OldWriters;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.replicas.IntactCopies;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.agent.tiered.Resets;
import io.twinlog.agent.tiered.Tiers;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;

/**
 * Makes copies a prefix of their source's log before they fetch: at their start, and after any error or diverging
 * answer. It compares the logs, and hands each plan to {@link Truncator} or {@link Attacher}, or holds it.
 */
public final class Aligner {
    private final Broker broker;
    private final LinkMirror owner;
    private final Planner planner;
    private final Attacher attacher;
    private final Truncator truncator;
    private final LastReplica lastReplica;
    private final Resets resets;

    /** The copies that are compared and changed together, and so wait for each other. */
    private record Batch(int source, boolean awaitsNotes, boolean urgent) {}

    public Aligner(Broker broker, LinkMirror owner, Refills refills, Executor repairs, Executor saves) {
        this.broker = broker;
        this.owner = owner;
        InheritedGaps gaps = broker.service(InheritedGaps.class);
        resets = broker.service(Tiers.class).resets;
        planner = new Planner(refills, gaps);
        attacher = new Attacher(owner, planner, refills, gaps, broker.service(CleanerReach.class), resets);
        truncator = new Truncator(broker, planner, attacher, refills, new OldWriters(broker), resets, repairs, saves);
        lastReplica = new LastReplica(broker);
    }

    /** Blocks for the writer's metadata. Each of its brokers is then handled apart, so a dead one holds up no other. */
    public void align(Link link, List<Attempt> claimed, Supplier<Sources> metadata) {
        orPostpone(claimed, () -> {
            Sources sources = metadata.get();
            Map<Batch, Map<Attempt, Sources.Route>> batches = new HashMap<>();
            for (Attempt attempt : claimed) {
                orPostpone(List.of(attempt), () -> {
                    Copy copy = attempt.copy();
                    Sources.Route route = copy.routeIn(sources);
                    if (copy.shadow == null && EpochBands.bandOf(route.sourceEpoch()) > link.generation()) {
                        throw new NoAnswer("the other cluster is past generation " + link.generation());
                    }
                    // After a switchover every transaction waits for a shadow, which must not wait for the topics.
                    boolean urgent = copy.shadow != null && link.state().turnsRound();
                    batches.computeIfAbsent(
                                    new Batch(route.leader(), awaitsNotes(link, copy), urgent),
                                    first -> new LinkedHashMap<>())
                            .put(attempt, route);
                });
            }
            for (Map<Attempt, Sources.Route> routes : batches.values()) {
                orPostpone(
                        routes.keySet(),
                        () -> broker.threads()
                                .workers()
                                .execute(() -> orPostpone(routes.keySet(), () -> align(link, sources, routes))));
            }
        });
    }

    /** An old writer's log that ends in a transaction is saved only once every coordinator has noted its commits. */
    private boolean awaitsNotes(Link link, Copy copy) {
        return copy.shadow == null && broker.service(Quarantine.class).mayHoldLostCommit(link, copy.leader.log());
    }

    private void align(Link link, Sources sources, Map<Attempt, Sources.Route> attempts) {
        Map<Copy, Sources.Route> routes = new LinkedHashMap<>();
        attempts.forEach((attempt, route) -> routes.put(attempt.copy(), route));
        Map<Copy, Long> starts =
                routes.keySet().stream().collect(Collectors.toMap(copy -> copy, copy -> copy.leader.highestStart()));
        AtomicBoolean restored = new AtomicBoolean();
        long asked = System.nanoTime();
        SourceLogs.Described described = sources.describe(routes, copy -> copy.leader, writers -> {
            boolean suspected = broker.service(Restores.class).suspects(link, writers);
            if (suspected) {
                restored.set(true);
                routes.keySet().forEach(copy -> copy.holdStart(link));
            }
            return suspected;
        });
        if (!described.state().phase().writerSide() || described.state().generation() != link.generation()) {
            throw new NoAnswer("the other cluster does not write generation " + link.generation());
        }
        ToLongFunction<UnifiedLog> cleanedBelow =
                broker.service(CleanerReach.class).now(broker);
        Iterator<SourceLogs.@Nullable SourceLog> logs = described.logs().iterator();
        List<Plan> plans = new ArrayList<>();
        attempts.forEach((attempt, route) -> orPostpone(List.of(attempt), () -> {
            Copy copy = attempt.copy();
            SourceLogs.SourceLog source = logs.next();
            if (source == null) {
                throw new NoAnswer("its leader on the writer is not ready");
            }
            if (source.damagedNear() != null) {
                copy.compaction.aligned();
                attempt.postpone(Copy.Trouble.fault("the log of the writer's broker " + route.leader()
                        + " is corrupt near offset " + source.damagedNear()));
                return;
            }
            copy.described();
            noteHold(copy, source, asked);
            Plan plan = planner.plan(
                    link,
                    attempt,
                    route,
                    forCopy(link, copy, route, source),
                    Logs.describe(
                            copy.leader.log(),
                            cleanedBelow,
                            source.log().lineage().eras()),
                    Objects.requireNonNull(starts.get(copy)));
            // As a follower the log grows, even past the end that the writer has just given, which would then seem
            // short.
            if (!copy.leader.leads()) {
                throw new NoAnswer("it has a new leader epoch");
            }
            plans.add(resets.review(link, plan));
        }));
        carryOut(link, described, plans, restored.get());
    }

    /** The source may have deleted records since a topic was admitted to the link. What it cannot vouch for goes to quarantine. */
    private SourceLogs.SourceLog forCopy(Link link, Copy copy, Sources.Route route, SourceLogs.SourceLog source) {
        if (link.state().hasRejoinOrder()) {
            return source.forOldWriter(link.generation());
        }
        // One that has been fed since holds the source's records.
        boolean isNew = AddedTopics.isUncompared(broker.view(), link, copy.leader)
                || (link.phase() == Phase.REJOINING
                        && !link.state().whole()
                        && broker.service(Coverage.class).marked(link, copy.leader.id()) == null);
        return copy.shadow == null
                        && isNew
                        && copy.sourceEnd() == 0
                        && OwnRecords.areUnproven(copy.leader, source.log().lineage(), route.sourceEpoch())
                ? source.withConflict(copy.leader.log().logStartOffset())
                : source;
    }

    /** @param restored see {@link Restores#suspects} */
    private void carryOut(Link link, SourceLogs.Described described, List<Plan> plans, boolean restored) {
        Set<Copy> kept = lastReplica.compare(link, described.state(), plans, restored);
        List<Plan> changes = new ArrayList<>();
        List<Plan> aligned = new ArrayList<>();
        for (Plan plan : plans) {
            if (truncator.awaitsFollowers(plan, restored)) {
                plan.attempt().postpone(null);
            } else {
                (plan.changesLog() || kept.contains(plan.copy()) ? changes : aligned).add(plan);
            }
        }
        broker.service(Restores.class)
                .confirm(
                        link,
                        described,
                        Stream.concat(aligned.stream(), changes.stream().filter(plan -> !drops(plan)))
                                .map(plan -> plan.copy().sharedId()));
        broker.service(LostMarks.class).note(link, aligned);
        if (restored) {
            distrustAbsent(link, aligned);
        }
        attacher.attach(link, truncator.compared(link, described, aligned));
        holdIfRestored(link, described, changes);
        hold(changes, plan -> kept.contains(plan.copy()), "the writer");
        if (restored) {
            distrustAbsent(link, changes);
        }
        changes.removeIf(Aligner::awaitsCauses);
        List<Plan> reported = changes.stream()
                .filter(plan -> !plan.copy().isStale(broker, link))
                .toList();
        lastReplica.confirmLeaders(reported);
        List<Copy> shrinking = reported.stream()
                .filter(plan -> plan.alignment().keepBelow() < plan.own().end() || plan.copiesAgain())
                .map(Plan::copy)
                .toList();
        broker.service(IntactCopies.class).drop(link, shrinking, () -> truncator.change(link, described, changes));
        owner.wake();
    }

    /** A source that is not known to wait may compact right after its answer, so none of its gaps counts as an old one. */
    private static void noteHold(Copy copy, SourceLogs.SourceLog source, long askedNanos) {
        Lineage own = Logs.lineage(copy.leader.log());
        if (SourceLogs.awaitsCopy(own.isEmpty() ? 0 : own.end(), source.log().cleanedBelow())) {
            copy.hold.begin(askedNanos);
        } else if (copy.mayMeetNewGaps()) {
            copy.compaction.forgetOrigin();
        }
    }

    private static boolean drops(Plan change) {
        return !change.own().isEmpty() || change.sourceStart() < change.own().start();
    }

    /** Takes out the plans that would drop records for a writer whose metadata has gone back. */
    private void holdIfRestored(Link link, SourceLogs.Described writers, List<Plan> changes) {
        List<Plan> dropping = changes.stream().filter(Aligner::drops).toList();
        Set<PartitionId> ids =
                dropping.stream().map(plan -> plan.copy().sharedId()).collect(Collectors.toSet());
        if (!ids.isEmpty() && !broker.service(Restores.class).mayDrop(link, writers, ids)) {
            hold(changes, Aligner::drops, "the restored writer");
        }
    }

    /** Takes out plans that wait for the operator to choose between the two copies. */
    private static void hold(List<Plan> changes, Predicate<Plan> held, String writer) {
        for (Plan plan : changes.stream().filter(held).toList()) {
            long keepBelow = plan.alignment().keepBelow();
            String difference = !plan.changesLog()
                    ? " may have lost what it took over"
                    : keepBelow < plan.own().end()
                            ? " lacks offsets " + keepBelow + " to "
                                    + plan.own().end()
                            : " starts at " + plan.sourceStart() + ", and the copy at "
                                    + plan.own().start();
            plan.attempt().postpone(new Copy.Trouble(Copy.Trouble.Kind.RESTORED, writer + difference));
        }
        changes.removeIf(held);
    }

    /** An absent replica may hold more than its leader, under epochs that a restored writer uses again. Nothing would show that. */
    private void distrustAbsent(Link link, List<Plan> plans) {
        broker.service(Absences.class)
                .emptyAbsent(
                        link, plans.stream().map(plan -> plan.copy().leader).toList());
    }

    /** Emptying a copy that the writer's deletions have overtaken waits as raising its start would. */
    private static boolean awaitsCauses(Plan plan) {
        long deletesBelow = Math.min(plan.alignment().keepBelow(), plan.sourceStart());
        boolean waits = plan.alignment().restart() != Restart.NONE
                && deletesBelow > Math.max(plan.own().start(), plan.copy().startLimit());
        if (waits) {
            plan.attempt().strand();
        }
        return waits;
    }
}
