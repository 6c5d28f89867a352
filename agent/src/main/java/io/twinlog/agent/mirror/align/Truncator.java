package io.twinlog.agent.mirror.align;

import static io.twinlog.agent.mirror.align.Attempts.inParallel;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.broker.Quarantine;
import io.twinlog.agent.call.SharedWork;
import io.twinlog.agent.log.DroppedMarkers;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Losses;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.LostMarks;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.lossy.DroppedSuffixes;
import io.twinlog.agent.mirror.lossy.OldWriters;
import io.twinlog.agent.mirror.replicas.Absences;
import io.twinlog.agent.mirror.replicas.Refills;
import io.twinlog.agent.mirror.writer.Acceptance;
import io.twinlog.agent.mirror.writer.SourceLogs;
import io.twinlog.agent.tiered.Resets;
import io.twinlog.core.Futures;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.mirror.Alignment.Restart;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes logs as their plans say. What a copy drops is quarantined, and then recorded, before it is truncated. */
final class Truncator {
    private static final Logger LOG = LoggerFactory.getLogger(Truncator.class);

    private final Broker broker;
    private final Planner planner;
    private final Attacher attacher;
    private final Refills refills;
    private final OldWriters oldWriters;
    private final Resets resets;
    private final Executor repairs;
    private final Executor saves;
    /** The logs that have dropped records whose epochs their source uses for others, until their followers have too. */
    private final Set<PartitionId> reusingEpochs = ConcurrentHashMap.newKeySet();

    private final SharedWork<Saved> notes = new SharedWork<>(
            all -> all.stream().collect(Collectors.groupingBy(Saved::link)).forEach(this::note));

    /** The plans for one of the writer's brokers, once what they drop is quarantined. */
    private record Saved(
            Link link, List<Plan> plans, List<AbortedTransaction> undone, List<DroppedMarkers.Dropped> markers) {}

    Truncator(
            Broker broker,
            Planner planner,
            Attacher attacher,
            Refills refills,
            OldWriters oldWriters,
            Resets resets,
            Executor repairs,
            Executor saves) {
        this.broker = broker;
        this.planner = planner;
        this.attacher = attacher;
        this.refills = refills;
        this.oldWriters = oldWriters;
        this.resets = resets;
        this.repairs = repairs;
        this.saves = saves;
    }

    /** Followers go by epochs and offsets, and so notice some truncations only while their leader's log is still short. */
    boolean awaitsFollowers(Plan plan, boolean restored) {
        Leader leader = plan.copy().leader;
        if (leader.followersReach(0)) {
            reusingEpochs.remove(leader.id());
            return false;
        }
        return restored || plan.passesGap() || reusingEpochs.contains(leader.id());
    }

    void change(Link link, SourceLogs.Described described, List<Plan> changes) {
        Map<Plan, List<AbortedTransaction>> undone = new ConcurrentHashMap<>();
        List<Plan> saved =
                inParallel(compared(link, described, changes), saves, plan -> undone.put(plan, quarantine(link, plan)));
        DiscardedOffsets offsets = new DiscardedOffsets(broker, link, ownSuffixes(link, saved));
        offsets.beforeTruncation();
        if (!saved.isEmpty()) {
            notes.run(new Saved(
                    link,
                    saved,
                    undone.values().stream().flatMap(List::stream).toList(),
                    saved.stream()
                            .flatMap(plan -> droppedMarkers(link, plan, undone.getOrDefault(plan, List.of())))
                            .toList()));
        }
        Set<Leader> whole = saved.stream()
                .filter(plan -> planner.replacesWholeCopy(link, plan))
                .map(plan -> plan.copy().leader)
                .collect(Collectors.toSet());
        refills.begin(
                link,
                saved.stream().filter(Plan::copiesAgain).toList(),
                plan -> !plan.isCompactedAway() && !planner.takesGaps(link, plan),
                whole);
        attacher.attach(
                link,
                inParallel(saved, repairs, this::apply).stream()
                        .filter(plan -> plan.attempt().isUnderWay())
                        .toList());
        offsets.afterTruncation();
    }

    /** A failover has aborted what an earlier writer's suffix commits, and an accepted restore has given it up. */
    private Stream<DroppedMarkers.Dropped> droppedMarkers(Link link, Plan plan, List<AbortedTransaction> undone) {
        if (!plan.hasSuffix()
                || plan.copy().shadow != null
                || Acceptance.of(broker.view(), link).stage() != Acceptance.Stage.DONE) {
            return Stream.empty();
        }
        Leader leader = plan.copy().leader;
        Position mark = broker.service(Coverage.class).marked(link, leader.id());
        boolean followed = EpochBands.bandOf(plan.lastEpoch()) == link.generation()
                || (mark != null
                        && mark.offset() > plan.alignment().keepBelow()
                        && !plan.own().lacks(mark));
        return followed
                ? DroppedMarkers.from(leader.log(), plan.alignment().keepBelow(), undone).stream()
                : Stream.empty();
    }

    /** The writer's brokers share these, or their number would be that of the two clusters' brokers multiplied. */
    private void note(Link link, List<Saved> all) {
        List<Plan> plans = all.stream().flatMap(saved -> saved.plans().stream()).toList();
        record(
                link,
                plans,
                all.stream().flatMap(saved -> saved.undone().stream()).toList());
        DroppedMarkers.note(
                broker,
                link,
                all.stream().flatMap(saved -> saved.markers().stream()).toList());
        broker.service(LostMarks.class).note(link, plans);
        broker.service(DroppedSuffixes.class).note(link, plans);
        broker.service(ReaderRewinds.class).note(link, plans);
        noteForFollowers(link, plans);
        resets.note(link, plans);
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
        return !broker.service(Coverage.class).hasJoined(link, leader.id())
                || AddedTopics.isUncompared(broker.view(), link, leader);
    }

    /** A follower that misses a truncation must not bring back what it dropped, nor what an empty leader had deleted and the writer has lost. */
    private void noteForFollowers(Link link, List<Plan> plans) {
        Map<Leader, Plan.Past> sources = plans.stream()
                .filter(plan -> plan.hasSuffix() ? !plan.isNotedByRejoin(link) : plan.goesBackEmpty())
                .collect(Collectors.toMap(plan -> plan.copy().leader, Plan::sourcesPast));
        broker.service(Absences.class).noteTruncated(link, sources);
    }

    /** What the writer had deleted before the link was made is no gap. */
    private static boolean reportsGap(Link link, Plan plan) {
        return plan.passesGap()
                && (plan.own().end() > 0
                        || link.phase() == Phase.FOLLOWING
                        || link.state().hasRejoinOrder());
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
            if (link.state().hasRejoinOrder() && plan.dropsLostCut()) {
                broker.service(Quarantine.class).noteLostCut(link);
            }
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
    List<Plan> compared(Link link, SourceLogs.Described writers, List<Plan> plans) {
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
                () -> plan.attempt().isUnderWay()
                        && copy.mayChange()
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
            plan.attempt().truncated();
        } else if (!applied || plan.dropsSuffixOnly() || plan.dropsReusedEpochs()) {
            plan.attempt().postpone(null);
        }
    }
}
