package io.twinlog.core.sim;

import io.twinlog.core.call.Operator;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection.Stage;
import io.twinlog.core.receipts.Hearing;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.sim.Promises.Invariant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * Stands in for a synchronous link's data path, and judges its verdicts. An answer that was held is receipted, and so kept.
 * Of the others, a standby is taken to have only those that it was told of when it became level.
 */
final class SimReceipts {
    private record Era(UUID link, int generation) {
        static Era of(Link link) {
            return new Era(link.spec().id(), link.generation());
        }
    }

    /** What a standby had when it began to decide a lossless failover. */
    private record Claim(Era era, long keptUntil, long lostAt, LinkSpec spec) {}

    int lossless;
    int degradings;
    /** Until then some log of the writer is stuck, whatever the line does. */
    long lateUntil;

    /** The standby's brokers that send neither receipts nor heartbeats, whatever the line does. */
    final Set<Integer> silentTwins = new HashSet<>();
    /** The one whose writer has closed a log that lacks what the standby holds. */
    int shortGeneration = -1;

    private final World world;
    private final Map<Era, Long> passedAt = new HashMap<>();
    /** For a topic that was joining the link, and so was not held. */
    private final Map<Era, Map<LinkSpec, Long>> joiningPassedAt = new HashMap<>();

    private final Map<SimCluster, Long> toldKept = new HashMap<>();
    private final Map<SimCluster, Long> keptWhenLevel = new HashMap<>();
    private final Map<SimCluster, Long> lostAt = new HashMap<>();
    private final Map<UUID, Claim> claims = new HashMap<>();
    private final List<Claim> verdicts = new ArrayList<>();
    private final Set<UUID> acceptingLoss = new HashSet<>();
    private final Map<SimBroker, Map<LinkVersion, Long>> endsTakenAt = new HashMap<>();
    private long returningAt;
    private int writerRestoredIn = -1;

    SimReceipts(World world) {
        this.world = world;
    }

    /** For a broker that takes writes. */
    void accepts(SimBroker broker) {
        Link link = broker.view.link();
        if (link != null && broker.mayPass()) {
            world.order.passes(broker);
            passedAt.put(Era.of(link), world.clock.millis());
        }
        if (link != null
                && link.spec().hasJoining()
                && link.state().agreement().revision() <= standbysRevision(broker)) {
            joiningPassedAt
                    .computeIfAbsent(Era.of(link), era -> new HashMap<>())
                    .put(link.spec(), world.clock.millis());
        }
    }

    /** Records that were acknowledged long ago have entered the link. */
    void entered(Link writer) {
        passedAt.put(Era.of(writer), world.clock.millis());
    }

    /** A standby that has not heard of a topic claims nothing of it. */
    private static int standbysRevision(SimBroker writer) {
        Link standby = writer.cluster.peer().link();
        return standby == null ? -1 : standby.state().agreement().revision();
    }

    boolean isLate(SimBroker broker) {
        return hasStuckCopy() || missesTwin(broker);
    }

    boolean hasStuckCopy() {
        return world.clock.millis() < lateUntil;
    }

    /** Each broker of the standby copies from the writer's of the same ID. */
    Hearing hearing(SimBroker writer) {
        Set<Integer> twin = Set.of(writer.id);
        return new Hearing(missesTwin(writer) ? Set.of() : twin, twin);
    }

    private boolean missesTwin(SimBroker writer) {
        return silentTwins.contains(writer.id)
                || world.clock.millis() - writer.cluster.peer().mirroredAt
                        > writer.view.link().spec().failover().degradeAfterMs();
    }

    /** Each driver takes the writer's ends once for a state of the link. It is silent until the copies have reached them. */
    void reachEnds(SimBroker driver, Link link, long lagMillis) {
        long takenAt = endsTakenAt
                .computeIfAbsent(driver, first -> new HashMap<>())
                .computeIfAbsent(link.at(), first -> world.clock.millis());
        if (world.weakened(Weakening.ENDS_FROM_BEFORE_HOLDING)) {
            takenAt = returningAt;
        }
        if (driver.cluster.mirroredAt - lagMillis < takenAt) {
            throw SimNetwork.SILENCE;
        }
        toldKeptUntil(driver.cluster, takenAt);
    }

    void toldKeptUntil(SimCluster standby, long keptMillis) {
        toldKept.merge(standby, keptMillis, Math::max);
    }

    /** A cluster's copies are shorter than they were, and none of its processes has lived to tell. */
    void lostTail(SimCluster cluster) {
        lostAt.put(cluster, world.clock.millis());
    }

    /** A backup of the writer has forgotten its degraded periods, and its generations may be written again. */
    void restored(SimCluster cluster) {
        lostTail(cluster);
        checkVerdicts();
        verdicts.clear();
        Link own = cluster.link();
        Link peer = cluster.peer().link();
        if (own == null
                || peer == null
                || !own.phase().mirrors()
                || own.generation() != peer.generation()
                || !peer.state().inOffice()) {
            writerRestoredIn = world.promises.highestGeneration + 1;
        }
    }

    /** A standby's copy drops records, as after an unclean election on the writer. */
    void drops(SimBroker broker) {
        Link link = broker.cluster.link();
        if (link != null
                && link.phase() == Phase.FOLLOWING
                && link.state().protection().stage() == Stage.LEVEL) {
            world.promises.fail(Invariant.NOT_LEVEL_BEFORE_A_DROP, broker + " drops records in " + link.state());
        }
    }

    void ordered(Operator.StartFlip flip) {
        if (flip.acceptLoss()) {
            acceptingLoss.add(flip.id());
        }
    }

    void stored(SimCluster cluster, Link was, Link now) {
        Stage before = was.state().protection().stage();
        Stage stage = now.state().protection().stage();
        if (stage == Stage.LEVEL && before == Stage.LEVELLING) {
            keptWhenLevel.put(cluster, toldKept.getOrDefault(cluster, -1L));
        } else if (stage == Stage.LEVEL && before != Stage.LEVEL) {
            keptWhenLevel.put(cluster, world.clock.millis());
        } else if (stage == Stage.DEGRADED && before == Stage.HOLDING) {
            degradings++;
        } else if (stage == Stage.RETURNING && before != Stage.RETURNING) {
            returningAt = world.clock.millis();
        }
        if (now.state().hold() != null) {
            claims.put(
                    now.state().hold(),
                    new Claim(
                            Era.of(now),
                            keptWhenLevel.getOrDefault(cluster, -1L),
                            lostAt.getOrDefault(cluster, -1L),
                            now.spec()));
        }
        Order order = now.state().order();
        if (order != null
                && order.kind() == Kind.FAILOVER
                && !now.state().ticket().equals(was.state().ticket())) {
            sealed(was, order);
        }
    }

    private void sealed(Link was, Order order) {
        if (order.lossless()) {
            lossless++;
            verdicts.add(claims.get(was.state().hold()));
            return;
        }
        boolean unleased = order.orderedBy().equals("the switchover's timeout")
                || (was.state().awaited() != null && was.state().awaited().takesBack());
        boolean allowed = !was.spec().synchronous()
                || acceptingLoss.contains(order.id())
                || (unleased && order.doubt() != null)
                || (order.orderedBy().equals("automatic failover")
                        && was.spec().failover().maxLossMs() != null);
        if (!allowed) {
            world.promises.fail(Invariant.LOSS_ONLY_IF_ACCEPTED, order + " sealed " + was.state());
        }
    }

    /** Nothing is claimed of names that are still joining, or that have left again without joining. */
    private long passedWhileJoining(Claim claim) {
        LinkSpec claimed = claim.spec();
        return joiningPassedAt.getOrDefault(claim.era(), Map.of()).entrySet().stream()
                .filter(passed -> !claimed.hasJoining()
                        && passed.getKey().topics().isWithin(claimed.topics())
                        && passed.getKey().groups().isWithin(claimed.groups()))
                .mapToLong(Map.Entry::getValue)
                .max()
                .orElse(-1);
    }

    void checkVerdicts() {
        for (Claim claim : verdicts) {
            long lacked = Math.max(passedAt.getOrDefault(claim.era(), -1L), claim.lostAt());
            lacked = Math.max(lacked, passedWhileJoining(claim));
            if (lacked > claim.keptUntil()
                    && claim.era().generation() > writerRestoredIn
                    && !world.promises.oneWriterWaived) {
                world.promises.fail(
                        Invariant.LOSSLESS_TAKES_NOTHING_BACK, claim + " lacks what was answered at " + lacked);
            }
        }
    }
}
