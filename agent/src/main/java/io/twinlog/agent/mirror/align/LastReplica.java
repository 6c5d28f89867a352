package io.twinlog.agent.mirror.align;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Coverage;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.agent.mirror.copy.Copy;
import io.twinlog.agent.mirror.copy.Plan;
import io.twinlog.agent.mirror.copy.Sources;
import io.twinlog.agent.mirror.writer.DoubtedLogs.Claim;
import io.twinlog.agent.mirror.writer.DoubtedLogs.Comparison;
import io.twinlog.agent.mirror.writer.DoubtedLogs.ReportComparisons;
import io.twinlog.agent.mirror.writer.Restores;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/**
 * On the standby: within a generation it gives up nothing that the writer wrote, of records or shadows, unless someone
 * chose that. It tells the writer's {@code DoubtedLogs} what it has found.
 */
final class LastReplica {
    private final Broker broker;

    LastReplica(Broker broker) {
        this.broker = broker;
    }

    /**
     * Blocks until the writer has closed what is short and opened what is not.
     *
     * @param plans whose sources one broker leads
     * @param restored whether the writer is a backup, of which {@code Restores} decides for all logs at once
     * @return the copies whose plans must not be carried out
     */
    Set<Copy> compare(Link link, LinkState writer, List<Plan> plans, boolean restored) {
        Set<Copy> kept = new HashSet<>();
        List<Comparison> found = new ArrayList<>();
        List<Plan> reported = new ArrayList<>();
        for (Plan plan : plans) {
            Claim claim = plan.source().claim();
            if (claim == null) {
                continue;
            }
            if ((keeps(link, plan, claim) || mayLackSettlement(link, writer, plan, claim))
                    && (claim.closed() || !restored)) {
                kept.add(plan.copy());
                if (!restored) {
                    found.add(comparison(plan, lastEpoch(plan)));
                    reported.add(plan);
                }
            } else if (claim.closed()) {
                found.add(comparison(plan, null));
                reported.add(plan);
            }
        }
        confirmLeaders(reported);
        if (!found.isEmpty()) {
            Sources.call(
                    broker,
                    link.spec(),
                    plans.get(0).route().endpoint(),
                    new ReportComparisons(link.spec().id(), link.generation(), found));
        }
        return kept;
    }

    /** Blocks, unless there is no plan. A leader that was replaced while it slept must not speak for its successor's log. */
    void confirmLeaders(List<Plan> plans) {
        if (!plans.isEmpty()) {
            broker.service(Restores.class).awaitCommitted();
        }
        for (Plan plan : plans) {
            Leader leader = plan.copy().leader;
            PartitionRegistration state = Logs.registration(broker, leader.name());
            if (state == null || state.leaderEpoch != leader.localEpoch()) {
                throw new NoAnswer("the leader of " + leader.name() + " has changed");
            }
        }
    }

    private static Comparison comparison(Plan plan, @Nullable Integer lackedEpoch) {
        return new Comparison(plan.copy().sharedId(), plan.route().sourceEpoch(), lackedEpoch);
    }

    private static int lastEpoch(Plan plan) {
        return Logs.end(plan.copy().leader.log()).leaderEpoch();
    }

    /** A copy whose records are all deleted counts too, or the writer would issue their offsets again. */
    private boolean keeps(Link link, Plan plan, Claim claim) {
        return plan.alignment().keepBelow() < plan.own().end()
                && lastEpoch(plan) >= claim.droppableBelow()
                && (claim.closed() || hasFollowed(link, plan.copy()))
                && (plan.copy().shadow != null
                        || endsInWritersHistory(link, plan)
                        || (claim.closed() && plan.dropsLostCut()));
    }

    /**
     * A stale shadow cannot vouch for a coordinator that may have lost what it took over, and this cluster's own still has
     * that. Once the writer has gone on alone, it has more.
     */
    private boolean mayLackSettlement(Link link, LinkState writer, Plan plan, Claim claim) {
        // Only a synchronous link notes when each shadow has caught up.
        boolean stale = link.spec().synchronous()
                ? link.state().turnsRound()
                        && !writer.protection().degraded()
                        && plan.copy().isStale(broker, link)
                : link.state().justHandedOver() && plan.copy().shadow != null;
        return claim.closed() && stale;
    }

    /** Otherwise it may be left from another time, and whoever linked it or ordered its rejoin chose the writer's log. */
    private boolean hasFollowed(Link link, Copy copy) {
        LinkState state = link.state();
        boolean followed = link.phase() == Phase.FOLLOWING || state.whole();
        // A shadow outlives its generation, and what its source has lost since was given up at a flip.
        return copy.shadow != null
                ? followed
                : (followed || state.justHandedOver()) && !AddedTopics.isUncompared(broker.view(), link, copy.leader);
    }

    /** As opposed to what this cluster wrote beyond a cut, or outside the link. */
    private boolean endsInWritersHistory(Link link, Plan plan) {
        int band = EpochBands.bandOf(lastEpoch(plan));
        if (band >= link.generation()) {
            return band == link.generation();
        }
        if (link.state().hasRejoinOrder()) {
            return false;
        }
        Leader leader = plan.copy().leader;
        return plan.source().cut() < 0 || band < 0
                ? broker.service(Coverage.class).hasJoined(link, leader.id())
                : plan.dropsLostCut();
    }
}
