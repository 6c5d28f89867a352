package io.twinlog.core.sim;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.point.Bases;
import io.twinlog.core.sim.Promises.Invariant;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Stands in for the brokers' part in a level link without a recovery point, and judges the barriers at each end of its order. */
final class SimOrder {
    private record Period(UUID link, Ticket since) {
        static Period of(Link link) {
            return new Period(link.spec().id(), link.state().levelSince());
        }
    }

    private static final List<PartitionId> COPIES = IntStream.range(0, SimBroker.TOPIC.partitions())
            .mapToObj(index -> new PartitionId(SimBroker.TOPIC.id(), index))
            .toList();

    /** Its only replica is on the last broker. */
    static final String TRANSACTION_LOG = Shadow.TRANSACTIONS.sourceTopic() + "-0";

    /** Whether the nodes are set to do without the point. */
    boolean wanted;

    /** What each coordinator has ended. */
    long transactions = 1;

    /** Whether the last copy has no leader. */
    boolean lacksBase;

    int stops;
    int basings;

    private final World world;

    /** By each period in which every broker came to hold, whether one has passed a receipt since. */
    private final Map<Period, Boolean> passed = new HashMap<>();

    /** The periods whose stop an operator has cut short. */
    private final Set<Period> givenUp = new HashSet<>();

    /** Where in its metadata log each broker was last fenced. With an older view it leads nothing that others follow. */
    private final Map<SimBroker, Long> fencedAt = new HashMap<>();

    SimOrder(World world) {
        this.world = world;
    }

    /** For the image before a change of the live brokers. */
    void membersChange(SimCluster cluster) {
        cluster.brokers.stream()
                .filter(broker -> !cluster.image.live().contains(broker.id))
                .forEach(broker -> fencedAt.put(broker, cluster.image.offset()));
    }

    private Stream<Link> viewsOfLeaders(SimCluster cluster, Link link) {
        return cluster.brokers.stream()
                .filter(broker -> !broker.killed
                        && cluster.image.live().contains(broker.id)
                        && broker.view.offset() > fencedAt.getOrDefault(broker, -1L))
                .flatMap(broker -> Stream.ofNullable(broker.view.link()))
                .filter(seen -> seen.spec().id().equals(link.spec().id()));
    }

    private static SimBroker coordinator(SimCluster cluster) {
        return cluster.brokers.get(cluster.brokers.size() - 1);
    }

    /** Only the stop is told, so that the other stories of a writer stay as they are. */
    boolean lacksCoordinator(SimBroker broker) {
        Link link = broker.view.link();
        return link != null
                && link.state().stopping()
                && !broker.view.live().contains(coordinator(broker.cluster).id)
                && !world.weakened(Weakening.STOPS_BESIDE_A_FENCED_COORDINATOR);
    }

    /** What a coordinator sees whose decisions would count in the standby's bases, although it may be fenced. */
    private Stream<Link> viewOfBelievedCoordinator(SimCluster writer) {
        SimBroker coordinator = coordinator(writer);
        return Stream.ofNullable(coordinator.killed ? null : coordinator.view.link())
                .filter(seen -> !givenUp.contains(Period.of(seen))
                        && viewsOfLeaders(writer.peer(), seen)
                                .anyMatch(standby -> standby.state().inOrder()
                                        && Period.of(standby).equals(Period.of(seen))));
    }

    /** For a broker that takes writes and need not wait for their receipts. */
    void passes(SimBroker broker) {
        Link link = broker.view.link();
        passed.replaceAll((period, before) -> before
                || (period.link().equals(link.spec().id()) && period.since().generation() == link.generation()));
        Stream.concat(viewsOfLeaders(broker.cluster, link), viewOfBelievedCoordinator(broker.cluster))
                .filter(seen -> seen.state().vouches() && passed.getOrDefault(Period.of(seen), false))
                .forEach(seen -> fail(
                        Invariant.NOBODY_VOUCHES_FALSELY, broker + " passes beside one that sees " + seen.state()));
    }

    void stored(SimCluster cluster, Image before, Image after) {
        Link was = before.link();
        Link now = after.link();
        if (now.state().protection().stage() == Protection.Stage.HOLDING) {
            passed.putIfAbsent(Period.of(now), false);
        }
        stops += was.state().stopping() && !now.state().stopping() ? 1 : 0;
        if (was.state().stopping()
                && !(was.spec().synchronous() && was.state().arming().bindsWriter())) {
            passed.keySet().stream()
                    .filter(period -> was.state().levelSince().atLeast(period.since()))
                    .forEach(givenUp::add);
        }
        if (now.state().inOrder() && !was.state().inOrder() && was.phase().mirrors()) {
            viewsOfLeaders(cluster, now)
                    .filter(seen -> seen.state().version() < was.state().version()
                            && !seen.state().protection().ordered())
                    .forEach(seen -> fail(Invariant.ORDER_BEGINS_ON_EVERY_BROKER, "a broker sees " + seen.state()));
        }
        Optional<Bases> bases = bases(after).filter(some -> some.areFor(now));
        if (now.state().inOrder()
                && bases.filter(some -> !some.exceed(Bases.none(now))).isEmpty()) {
            fail(Invariant.BASES_FOLLOW_A_STANDSTILL, now.state() + " has the bases " + bases);
        }
        if (bases.isPresent()
                && bases(before).filter(bases.get()::exceed).isPresent()
                && now.phase().mirrors()) {
            basings++;
            viewsOfLeaders(cluster, now)
                    .filter(seen -> seen.state().inOrder())
                    .forEach(seen -> fail(Invariant.BASES_FOLLOW_A_STANDSTILL, "a broker sees " + seen.state()));
            viewsOfLeaders(cluster.peer(), now)
                    .filter(seen -> !bases.get().complete()
                            && !now.state().releasing()
                            && seen.state().vouches()
                            && Period.of(seen).equals(Period.of(now)))
                    .forEach(seen -> fail(Invariant.BASES_FOLLOW_A_STANDSTILL, "some go on beside " + seen.state()));
        }
    }

    private Optional<Bases> bases(Image image) {
        return Optional.ofNullable(image.attachments().get(Bases.KEY)).map(json -> world.decode(json, Bases.class));
    }

    /** In a storm, only some of the copies have a steady leader. */
    Bases take(SimBroker driver) {
        Map<PartitionId, Mark> taken = new HashMap<>();
        COPIES.stream()
                .limit(COPIES.size() - (lacksBase ? 1 : 0))
                .filter(copy -> world.calm || world.random.nextInt(4) > 0)
                .forEach(copy -> taken.put(copy, Mark.START));
        return bases(driver.view).orElseThrow(() -> SimNetwork.SILENCE).and(taken, List.of(), COPIES);
    }

    /** Whether a standby has a whole point, or needs none. */
    boolean isSettled(SimCluster standby) {
        return standby.link().state().inOrder() || basesOf(standby).isEmpty();
    }

    Optional<Bases> basesOf(SimCluster standby) {
        return bases(standby.image).filter(some -> some.areFor(standby.link()));
    }

    /** A cluster that forgets takes its old promises up again. */
    private void fail(Invariant invariant, String detail) {
        if (world.promises.restores == 0 && !world.promises.oneWriterWaived) {
            world.promises.fail(invariant, detail);
        }
    }
}
