package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.BrokerNetwork;
import io.twinlog.agent.broker.LocalBroker;
import io.twinlog.agent.feed.Copy;
import io.twinlog.agent.feed.Tap;
import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.EpochCheckpoints;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.replica.Refills;
import io.twinlog.agent.source.Restores;
import io.twinlog.agent.source.SourceLogs;
import io.twinlog.agent.source.Sources;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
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
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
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
final class Aligner {
    private static final Logger LOG = LoggerFactory.getLogger(Aligner.class);

    private final LocalBroker broker;
    private final LinkMirror owner;
    private final BrokerNetwork network;
    private final Executor workers;
    private final Executor repairs;
    private final Planner planner;
    private final Restores restores;
    private final Drops drops;
    private final LostCommits lostCommits;
    private final InheritedGaps gaps;
    private final CleanerReach reach;
    private final Refills refills;
    /** The logs that have dropped records whose epochs their source uses for others, until their followers have too. */
    private final Set<PartitionId> reusingEpochs = ConcurrentHashMap.newKeySet();

    /** What the aligners of all links share. */
    record Parts(
            Restores restores,
            Drops drops,
            LostCommits lostCommits,
            Refills refills,
            InheritedGaps gaps,
            CleanerReach reach) {}

    Aligner(
            LocalBroker broker,
            LinkMirror owner,
            BrokerNetwork network,
            Executor workers,
            Executor repairs,
            Parts parts) {
        this.broker = broker;
        this.owner = owner;
        this.network = network;
        this.workers = workers;
        this.repairs = repairs;
        restores = parts.restores();
        drops = parts.drops();
        lostCommits = parts.lostCommits();
        refills = parts.refills();
        gaps = parts.gaps();
        reach = parts.reach();
        planner = new Planner(refills, gaps);
    }

    /** Blocks for the writer's metadata. Each of its brokers is then handled apart, so a dead one holds up no other. */
    void align(Link link, List<Copy> claimed) {
        Attempts.orPostpone(claimed, () -> {
            Sources sources = new Sources(
                    network,
                    link.spec(),
                    claimed.stream().map(Copy::sourceTopic).collect(Collectors.toSet()));
            Map<Integer, Map<Copy, Sources.Route>> byBroker = new HashMap<>();
            for (Copy copy : claimed) {
                Attempts.orPostpone(List.of(copy), () -> {
                    Sources.Route route = route(sources, copy);
                    if (copy.shadow == null && EpochBands.bandOf(route.sourceEpoch()) > link.generation()) {
                        throw new NoAnswer("the other cluster is past generation " + link.generation());
                    }
                    byBroker.computeIfAbsent(route.leader(), leader -> new LinkedHashMap<>())
                            .put(copy, route);
                });
            }
            for (Map<Copy, Sources.Route> routes : byBroker.values()) {
                Attempts.orPostpone(
                        routes.keySet(),
                        () -> workers.execute(
                                () -> Attempts.orPostpone(routes.keySet(), () -> align(link, sources, routes))));
            }
        });
    }

    static Sources.Route route(Sources sources, Copy copy) {
        return sources.route(
                copy.sourceTopic(),
                copy.leader.id().index(),
                copy.shadow == null ? copy.leader.id().topic() : null);
    }

    private void align(Link link, Sources sources, Map<Copy, Sources.Route> routes) {
        SourceLogs.Described described =
                sources.describe(routes, copy -> copy.leader, source -> restores.suspects(link, source));
        if (!described.state().phase().writerSide() || described.state().generation() != link.generation()) {
            throw new NoAnswer("the other cluster does not write generation " + link.generation());
        }
        ToLongFunction<UnifiedLog> cleanedBelow = reach.now(broker);
        Iterator<SourceLogs.@Nullable SourceLog> logs = described.logs().iterator();
        List<Plan> changes = new ArrayList<>();
        List<Plan> aligned = new ArrayList<>();
        routes.forEach((copy, route) -> Attempts.orPostpone(List.of(copy), () -> {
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
            Plan plan = planner.plan(
                    link,
                    copy,
                    route,
                    Plan.isRejoin(link) ? source.forOldWriter(link.generation()) : source,
                    Logs.describe(
                            copy.leader.log(),
                            cleanedBelow,
                            source.log().lineage().eras()));
            if (awaitsFollowers(plan)) {
                copy.postpone(null);
            } else {
                (plan.changesLog() ? changes : aligned).add(plan);
            }
        }));
        attach(link, lostCommits.save(link, aligned));
        List<Plan> saved = drops.prepare(link, described.stamp(), changes);
        Set<Leader> whole = saved.stream()
                .filter(plan -> planner.replacesWholeCopy(link, plan))
                .map(plan -> plan.copy().leader)
                .collect(Collectors.toSet());
        refills.begin(link, sources(saved.stream().filter(Plan::copiesAgain)), whole);
        attach(
                link,
                Attempts.inParallel(saved, repairs, this::apply).stream()
                        .filter(plan -> plan.copy().state() == Copy.State.ALIGNING)
                        .toList());
        owner.wake();
    }

    /** Followers go by epochs and offsets, and so notice some truncations only while their leader's log is still short. */
    private boolean awaitsFollowers(Plan plan) {
        Leader leader = plan.copy().leader;
        if (leader.followersReach(0)) {
            reusingEpochs.remove(leader.id());
            return false;
        }
        return plan.passesGap() || reusingEpochs.contains(leader.id());
    }

    private static Map<Leader, SourceLogs.SourceLog> sources(Stream<Plan> plans) {
        return plans.collect(Collectors.toMap(plan -> plan.copy().leader, Plan::source));
    }

    private void attach(Link link, List<Plan> plans) {
        Map<Boolean, List<Plan>> byRefill =
                plans.stream().collect(Collectors.partitioningBy(plan -> planner.isRefill(link, plan)));
        byRefill.getOrDefault(false, List.of()).forEach(plan -> attach(plan, false));
        List<Plan> refilled = byRefill.getOrDefault(true, List.of());
        if (refilled.isEmpty()) {
            return;
        }
        Attempts.orPostpone(refilled.stream().map(Plan::copy).toList(), () -> {
            Map<Leader, Refills.Step> steps = refills.prepare(link, sources(refilled.stream()));
            for (Plan plan : refilled) {
                Copy copy = plan.copy();
                switch (Objects.requireNonNull(steps.get(copy.leader))) {
                    case WAIT -> copy.postpone(null);
                    case RAISE_EPOCH -> copy.truncated();
                    case FETCH -> {
                        copy.compaction.startsFromNothing(
                                plan.route().leader(), plan.source().log());
                        attach(plan, true);
                    }
                }
            }
        });
    }

    private void attach(Plan plan, boolean refill) {
        Attempts.orPostpone(List.of(plan.copy()), () -> {
            UnifiedLog log = plan.copy().leader.log();
            gaps.forgetIfEmpty(log);
            reach.lowerToEnd(log);
            if (refill) {
                gaps.raise(log, plan.source().highWatermark());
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
        copy.leader.shared(copy::mayChange, () -> EpochCheckpoints.dropEmptyEpoch(log, nextEpoch));
        Tap tap = new Tap(copy, owner.feed(plan.route()), plan.route(), plan.source());
        copy.attach(tap);
        tap.feed().add(tap);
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
}
