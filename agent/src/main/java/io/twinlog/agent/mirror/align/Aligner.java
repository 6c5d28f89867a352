package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.EpochCheckpoints;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.lossy.DroppedSuffixes;
import io.twinlog.agent.mirror.lossy.OldWriters;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.replicas.IntactCopies;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes copies a prefix of their source's log before they fetch: at their start, and after any error or diverging
 * answer. What a copy drops is quarantined, and then recorded, before it is truncated.
 */
public final class Aligner {
    private static final Logger LOG = LoggerFactory.getLogger(Aligner.class);

    private final Broker broker;
    private final LinkMirror owner;
    private final Executor repairs;
    private final Executor saves;

    private final Refills refills;
    private final Planner planner;
    private final OldWriters oldWriters;
    private final LastReplica lastReplica;
    /** The logs that have dropped records whose epochs their source uses for others, until their followers have too. */
    private final Set<PartitionId> reusingEpochs = ConcurrentHashMap.newKeySet();

    public Aligner(Broker broker, LinkMirror owner, Refills refills, Executor repairs, Executor saves) {
        this.refills = refills;
        this.broker = broker;
        this.owner = owner;
        this.repairs = repairs;
        this.saves = saves;
        planner = new Planner(refills, broker.service(InheritedGaps.class));
        oldWriters = new OldWriters(broker);
        lastReplica = new LastReplica(broker);
    }

    /** Blocks for the writer's metadata. Each of its brokers is then handled apart, so a dead one holds up no other. */
    public void align(Link link, List<Copy> claimed, Supplier<Sources> metadata) {
        orPostpone(claimed, () -> {
            Sources sources = metadata.get();
            Map<Integer, Map<Copy, Sources.Route>> byBroker = new HashMap<>();
            for (Copy copy : claimed) {
                orPostpone(List.of(copy), () -> {
                    Sources.Route route = copy.routeIn(sources);
                    if (copy.shadow == null && EpochBands.bandOf(route.sourceEpoch()) > link.generation()) {
                        throw new NoAnswer("the other cluster is past generation " + link.generation());
                    }
                    byBroker.computeIfAbsent(route.leader(), leader -> new LinkedHashMap<>())
                            .put(copy, route);
                });
            }
            for (Map<Copy, Sources.Route> routes : byBroker.values()) {
                orPostpone(
                        routes.keySet(),
                        () -> broker.threads()
                                .workers()
                                .execute(() -> orPostpone(routes.keySet(), () -> align(link, sources, routes))));
            }
        });
    }

    private void align(Link link, Sources sources, Map<Copy, Sources.Route> routes) {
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
        routes.forEach((copy, route) -> orPostpone(List.of(copy), () -> {
            SourceLogs.SourceLog source = logs.next();
            if (source == null) {
                throw new NoAnswer("its leader on the writer is not ready");
            }
            if (source.damagedNear() != null) {
                copy.compaction.aligned();
                copy.postpone(Copy.Trouble.fault("the log of the writer's broker " + route.leader()
                        + " is corrupt near offset " + source.damagedNear()));
                return;
            }
            noteHold(copy, source, asked);
            Plan plan = planner.plan(
                    link,
                    copy,
                    route,
                    link.state().hasRejoinOrder() ? source.forOldWriter(link.generation()) : source,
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
            plans.add(plan);
        }));
        carryOut(link, described, plans, restored.get());
    }

    /** @param restored see {@link Restores#suspects} */
    private void carryOut(Link link, SourceLogs.Described described, List<Plan> plans, boolean restored) {
        Set<Copy> kept = lastReplica.compare(link, plans, restored);
        List<Plan> changes = new ArrayList<>();
        List<Plan> aligned = new ArrayList<>();
        for (Plan plan : plans) {
            if (awaitsFollowers(plan, restored)) {
                plan.copy().postpone(null);
            } else {
                (plan.changesLog() ? changes : aligned).add(plan);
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
        attach(link, compared(link, described, aligned));
        holdIfRestored(link, described, changes);
        hold(changes, plan -> kept.contains(plan.copy()), "the writer");
        if (restored) {
            distrustAbsent(link, changes);
        }
        changes.removeIf(Aligner::awaitsCauses);
        List<Copy> shrinking = changes.stream()
                .filter(plan -> plan.alignment().keepBelow() < plan.own().end() || plan.copiesAgain())
                .filter(plan -> !plan.copy().isStale(broker, link))
                .map(Plan::copy)
                .toList();
        broker.service(IntactCopies.class).drop(link, shrinking, () -> change(link, described, changes));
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

    private void change(Link link, SourceLogs.Described described, List<Plan> changes) {
        Map<Plan, List<AbortedTransaction>> undone = new ConcurrentHashMap<>();
        List<Plan> saved =
                inParallel(compared(link, described, changes), saves, plan -> undone.put(plan, quarantine(link, plan)));
        DiscardedOffsets offsets = new DiscardedOffsets(broker, link, ownSuffixes(link, saved));
        offsets.beforeTruncation();
        record(link, saved, undone.values().stream().flatMap(List::stream).toList());
        broker.service(LostMarks.class).note(link, saved);
        broker.service(DroppedSuffixes.class).note(link, saved);
        broker.service(ReaderRewinds.class).note(link, saved);
        noteForFollowers(link, saved);
        Set<Leader> whole = saved.stream()
                .filter(plan -> planner.replacesWholeCopy(link, plan))
                .map(plan -> plan.copy().leader)
                .collect(Collectors.toSet());
        refills.begin(
                link,
                saved.stream().filter(Plan::copiesAgain).toList(),
                plan -> !plan.isCompactedAway() && !planner.takesGaps(link, plan),
                whole);
        attach(
                link,
                inParallel(saved, repairs, this::apply).stream()
                        .filter(plan -> plan.copy().state() == Copy.State.ALIGNING)
                        .toList());
        offsets.afterTruncation();
    }

    /** Where readers go on in the logs that this cluster wrote before they joined the link. A rejoin lowers offsets by itself. */
    private Map<PartitionId, Position> ownSuffixes(Link link, List<Plan> plans) {
        return plans.stream()
                .filter(plan -> plan.hasSuffix()
                        && plan.copy().shadow == null
                        && !link.state().hasRejoinOrder())
                .filter(plan -> isJoining(link, plan.copy().leader))
                .collect(Collectors.toMap(
                        plan -> plan.copy().leader.id(), plan -> new Position(ReaderRewinds.place(plan), -1)));
    }

    /** A topic that comes back to its link still has its old mark. */
    private boolean isJoining(Link link, Leader leader) {
        return broker.service(Coverage.class).marked(link, leader.id()) == null
                || AddedTopics.isUncompared(broker.view(), link, leader);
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
            String difference = keepBelow < plan.own().end()
                    ? " lacks offsets " + keepBelow + " to " + plan.own().end()
                    : " starts at " + plan.sourceStart() + ", and the copy at "
                            + plan.own().start();
            plan.copy().postpone(new Copy.Trouble(Copy.Trouble.Kind.RESTORED, writer + difference));
        }
        changes.removeIf(held);
    }

    /** A follower that misses a truncation must not bring back what it dropped, nor what an empty leader had deleted and the writer has lost. */
    private void noteForFollowers(Link link, List<Plan> plans) {
        Map<Leader, Plan.Past> sources = plans.stream()
                .filter(plan -> plan.hasSuffix() ? !plan.isNotedByRejoin(link) : plan.goesBackEmpty())
                .collect(Collectors.toMap(plan -> plan.copy().leader, Plan::sourcesPast));
        broker.service(Absences.class).noteTruncated(link, sources);
    }

    /** An absent replica may hold more than its leader, under epochs that a restored writer uses again. Nothing would show that. */
    private void distrustAbsent(Link link, List<Plan> plans) {
        broker.service(Absences.class)
                .emptyAbsent(
                        link, plans.stream().map(plan -> plan.copy().leader).toList());
    }

    /** Followers go by epochs and offsets, and so notice some truncations only while their leader's log is still short. */
    private boolean awaitsFollowers(Plan plan, boolean restored) {
        Leader leader = plan.copy().leader;
        if (leader.followersReach(0)) {
            reusingEpochs.remove(leader.id());
            return false;
        }
        return restored || plan.passesGap() || reusingEpochs.contains(leader.id());
    }

    /** What the writer had deleted before the link was made is no gap. */
    private static boolean reportsGap(Link link, Plan plan) {
        return plan.passesGap()
                && (plan.own().end() > 0
                        || link.phase() == Phase.FOLLOWING
                        || link.state().hasRejoinOrder());
    }

    /** Emptying a copy that the writer's deletions have overtaken waits as raising its start would. */
    private static boolean awaitsCauses(Plan plan) {
        long deletesBelow = Math.min(plan.alignment().keepBelow(), plan.sourceStart());
        boolean waits = plan.alignment().restart() != Restart.NONE
                && deletesBelow > Math.max(plan.own().start(), plan.copy().startLimit());
        if (waits) {
            plan.copy().strand();
        }
        return waits;
    }

    private InheritedGaps gaps() {
        return broker.service(InheritedGaps.class);
    }

    private void attach(Link link, List<Plan> plans) {
        Map<Boolean, List<Plan>> byRefill = plans.stream()
                .collect(Collectors.partitioningBy(plan -> Planner.startsFromNothing(plan)
                        && (planner.takesGaps(link, plan) || refills.isUnderWay(link, plan.copy().leader))));
        byRefill.getOrDefault(false, List.of()).forEach(plan -> attach(plan, false));
        List<Plan> refilled = byRefill.getOrDefault(true, List.of());
        if (refilled.isEmpty()) {
            return;
        }
        orPostpone(refilled.stream().map(Plan::copy).toList(), () -> {
            Set<Plan> gapless = refilled.stream()
                    .filter(plan -> !planner.takesGaps(link, plan))
                    .collect(Collectors.toSet());
            Map<Leader, Refills.Step> steps = refills.prepare(link, refilled, gapless::contains);
            for (Plan plan : refilled) {
                Copy copy = plan.copy();
                switch (Objects.requireNonNull(steps.get(copy.leader))) {
                    case WAIT -> copy.postpone(null);
                    case RAISE_EPOCH -> copy.truncated();
                    case FETCH -> attach(plan, !gapless.contains(plan));
                }
            }
        });
    }

    private void attach(Plan plan, boolean takesGaps) {
        orPostpone(List.of(plan.copy()), () -> {
            UnifiedLog log = plan.copy().leader.log();
            gaps().forgetIfEmpty(log);
            broker.service(CleanerReach.class).lowerToEnd(log);
            if (takesGaps) {
                plan.copy()
                        .compaction
                        .startsFromNothing(plan.route().leader(), plan.source().log());
                gaps().raise(log, plan.source().highWatermark());
            }
            startFetching(plan);
        });
    }

    private void startFetching(Plan plan) {
        Copy copy = plan.copy();
        UnifiedLog log = copy.leader.log();
        // An epoch that this cluster led without writing would be evicted by the next append, which then misplaces its
        // own.
        Lineage source = plan.source().log().lineage();
        long end = log.logEndOffset();
        int nextEpoch = end < source.end()
                ? source.position(end + 1).leaderEpoch()
                : plan.route().sourceEpoch();
        copy.leader.shared(copy::mayChange, () -> {
            dropDeleted(log);
            EpochCheckpoints.dropEmptyEpoch(log, nextEpoch);
        });
        Tap tap = new Tap(copy, owner.feed(plan.route()), plan.route(), plan.source());
        copy.attach(tap);
        tap.feed().add(tap);
    }

    /** What lies behind an empty log's start was never compared. A crash, or putting a copy back, would show it again. */
    private static void dropDeleted(UnifiedLog log) {
        if (log.size() > 0) {
            Logs.deleteSegmentsIfEmpty(log);
        }
    }

    /** Returns the transactions that lose their commit. */
    private List<AbortedTransaction> quarantine(Link link, Plan plan) {
        if (!plan.hasSuffix() || plan.copy().shadow != null) {
            return List.of();
        }
        Leader leader = plan.copy().leader;
        List<AbortedTransaction> undone = broker.service(Quarantine.class)
                .undoneCommits(
                        link, link.generation(), leader.log(), plan.alignment().keepBelow());
        try {
            leader.save(link, plan.alignment().keepBelow(), plan.own().end(), undone);
        } catch (RuntimeException e) {
            throw new IllegalStateException("its suffix cannot be quarantined (" + Futures.message(e) + ")", e);
        }
        return undone;
    }

    /**
     * Compares an old writer's logs with their cuts, before anything changes them. One that drops no suffix can still hold a
     * part of a lost transaction, which is saved. Returns the plans that may go on.
     */
    private List<Plan> compared(Link link, SourceLogs.Described writers, List<Plan> plans) {
        Set<Plan> shortened = oldWriters.compare(link, writers, plans);
        Quarantine quarantine = broker.service(Quarantine.class);
        Map<Boolean, List<Plan>> holds = plans.stream()
                .collect(Collectors.partitioningBy(plan -> plan.copy().shadow == null
                        && !plan.hasSuffix()
                        && !shortened.contains(plan)
                        && quarantine.mayHoldLostCommit(link, plan.copy().leader.log())));
        List<Plan> saved = inParallel(
                holds.getOrDefault(true, List.of()),
                saves,
                plan -> plan.copy()
                        .leader
                        .save(link, plan.own().end(), plan.own().end(), List.of()));
        return Stream.concat(holds.getOrDefault(false, List.of()).stream(), saved.stream())
                .toList();
    }

    private void record(Link link, List<Plan> plans, List<AbortedTransaction> undone) {
        Map<Losses.Kind, List<Suffix>> ranges = new TreeMap<>();
        BiConsumer<Losses.Kind, Suffix> add = (kind, range) ->
                ranges.computeIfAbsent(kind, key -> new ArrayList<>()).add(range);
        for (Plan plan : plans) {
            Leader leader = plan.copy().leader;
            long keepBelow = plan.alignment().keepBelow();
            if (plan.copy().shadow != null) {
                continue;
            }
            if (plan.hasSuffix()) {
                add.accept(
                        Losses.Kind.TRUNCATION,
                        leader.range(keepBelow, plan.own().end()));
            }
            if (reportsGap(link, plan)) {
                add.accept(Losses.Kind.GAP, leader.range(keepBelow, plan.sourceStart()));
            } else if (plan.isCompactedAway() || (plan.lowersStart() && plan.sourceStart() < keepBelow)) {
                add.accept(
                        Losses.Kind.RECOPY, leader.range(Math.min(plan.own().start(), plan.sourceStart()), keepBelow));
            }
        }
        ranges.forEach((kind, lost) -> Futures.await(
                Losses.record(broker, link, kind, lost, kind == Losses.Kind.TRUNCATION ? undone : List.of())));
    }

    private void apply(Plan plan) {
        Copy copy = plan.copy();
        Leader leader = copy.leader;
        boolean applied = leader.exclusive(
                () -> copy.mayChange()
                        && leader.log().logEndOffset() == plan.own().end(),
                () -> {
                    if (plan.alignment().restart() == Restart.NONE) {
                        leader.truncate(plan.alignment().keepBelow());
                    } else if (plan.dropsSuffixOnly()) {
                        leader.restart(plan.alignment().keepBelow());
                    } else {
                        leader.restart(plan.sourceStart());
                    }
                });
        if (applied) {
            refills.emptied(leader);
            if (plan.dropsReusedEpochs()) {
                reusingEpochs.add(leader.id());
            }
            LOG.info(
                    "Aligned {} with the writer: its log ended at {}, now {}",
                    leader.name(),
                    plan.own().end(),
                    plan.alignment());
        }
        // The new epoch also shows this broker its own note of a refill.
        if (applied && (plan.copiesAgain() || (plan.hasSuffix() && copy.shadow == null))) {
            copy.truncated();
        } else if (!applied || plan.dropsSuffixOnly() || plan.dropsReusedEpochs()) {
            copy.postpone(null);
        }
    }

    /** Returns the plans for which the step succeeded. */
    private List<Plan> inParallel(List<Plan> plans, Executor threads, Consumer<Plan> step) {
        List<CompletableFuture<Boolean>> steps = plans.stream()
                .map(plan -> CompletableFuture.supplyAsync(
                        () -> orPostpone(List.of(plan.copy()), () -> step.accept(plan)), threads))
                .toList();
        Iterator<Boolean> succeeded = Futures.await(Futures.all(steps)).iterator();
        return plans.stream().filter(plan -> succeeded.next()).toList();
    }

    private boolean orPostpone(Collection<Copy> copies, Runnable work) {
        try {
            work.run();
            return true;
        } catch (RuntimeException e) {
            boolean passing = e instanceof NoAnswer
                    || e instanceof Refusal
                    || copies.stream().noneMatch(copy -> copy.leader.leads());
            if (!passing) {
                LOG.warn("Could not align {}", copies.iterator().next().leader.name(), e);
            }
            Copy.Trouble trouble =
                    passing ? Copy.Trouble.source(Futures.message(e)) : Copy.Trouble.fault(Futures.message(e));
            copies.forEach(copy -> copy.postpone(trouble));
            return false;
        }
    }
}
