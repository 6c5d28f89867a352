package io.twinlog.agent.mirror.align;

import static io.twinlog.agent.mirror.align.Attempts.orPostpone;

import io.twinlog.agent.log.CleanerReach;
import io.twinlog.agent.log.EpochCheckpoints;
import io.twinlog.agent.log.InheritedGaps;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Feed;
import io.twinlog.agent.mirror.copy.LinkMirror;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Tap;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.tiered.Resets;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** Lets copies fetch that are a prefix of their source. */
final class Attacher {
    private final LinkMirror owner;
    private final Planner planner;
    private final Refills refills;
    private final InheritedGaps gaps;
    private final CleanerReach reach;
    private final Resets resets;

    Attacher(
            LinkMirror owner, Planner planner, Refills refills, InheritedGaps gaps, CleanerReach reach, Resets resets) {
        this.owner = owner;
        this.planner = planner;
        this.refills = refills;
        this.gaps = gaps;
        this.reach = reach;
        this.resets = resets;
    }

    void attach(Link link, List<Plan> plans) {
        List<Tap> taps = new ArrayList<>();
        Map<Boolean, List<Plan>> byReset =
                plans.stream().collect(Collectors.partitioningBy(plan -> resets.isUnderWay(link, plan.copy().leader)));
        byReset.getOrDefault(true, List.of()).forEach(plan -> plan.attempt().postpone(null));
        try {
            tap(link, byReset.getOrDefault(false, List.of()), taps);
        } finally {
            taps.stream().collect(Collectors.groupingBy(Tap::feed)).forEach(Feed::add);
        }
    }

    private void tap(Link link, List<Plan> plans, List<Tap> taps) {
        Map<Boolean, List<Plan>> byRefill = plans.stream()
                .collect(Collectors.partitioningBy(plan -> Planner.startsFromNothing(plan)
                        && (planner.takesGaps(link, plan) || refills.isUnderWay(link, plan.copy().leader))));
        byRefill.getOrDefault(false, List.of()).forEach(plan -> tap(plan, false, taps));
        List<Plan> refilled = byRefill.getOrDefault(true, List.of());
        if (refilled.isEmpty()) {
            return;
        }
        orPostpone(refilled.stream().map(Plan::attempt).toList(), () -> {
            Set<Plan> gapless = refilled.stream()
                    .filter(plan -> !planner.takesGaps(link, plan))
                    .collect(Collectors.toSet());
            Map<Leader, Refills.Step> steps = refills.prepare(link, refilled, gapless::contains);
            for (Plan plan : refilled) {
                switch (Objects.requireNonNull(steps.get(plan.copy().leader))) {
                    case WAIT -> plan.attempt().postpone(null);
                    case RAISE_EPOCH -> plan.attempt().truncated();
                    case FETCH -> tap(plan, !gapless.contains(plan), taps);
                }
            }
        });
    }

    private void tap(Plan plan, boolean takesGaps, List<Tap> taps) {
        orPostpone(List.of(plan.attempt()), () -> {
            UnifiedLog log = plan.copy().leader.log();
            gaps.forgetIfEmpty(log);
            reach.lowerToEnd(log);
            if (takesGaps) {
                plan.copy()
                        .compaction
                        .startsFromNothing(plan.route().leader(), plan.source().log());
                gaps.raise(log, plan.source().highWatermark());
            }
            Tap tap = tap(plan);
            if (plan.attempt().attach(tap)) {
                taps.add(tap);
            }
        });
    }

    private Tap tap(Plan plan) {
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
        return new Tap(copy, owner.feed(copy, plan.route()), plan.route(), plan.source());
    }

    /** What lies behind an empty log's start was never compared. A crash, or putting a copy back, would show it again. */
    private static void dropDeleted(UnifiedLog log) {
        if (log.size() > 0) {
            Logs.deleteSegmentsIfEmpty(log);
        }
    }
}
