package io.twinlog.core.sim;

import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Link;
import java.util.HashMap;
import java.util.Map;

/** Copies permissions as the agent's drivers do, and watches whom a restored standby serves before that. */
final class SimPermissions {
    /** Slower than the stamps, so that they could outrun it. */
    private static final long ROUND_MILLIS = 1700;

    private record Era(Seat seat, int generation) {
        static Era of(Link link) {
            return link == null ? null : new Era(Seat.of(link), link.generation());
        }
    }

    private final World world;

    /** The last stamp that the witness had from a standby that it knew. */
    private final Map<Era, Long> lastWords = new HashMap<>();

    /** A standby of which both the writer and the witness can tell that it is a backup. */
    private SimCluster stale;

    /** Whether no copy ends. */
    boolean stalled;

    SimPermissions(World world) {
        this.world = world;
    }

    void start() {
        copy(world.east);
        copy(world.west);
        world.clock.after(ROUND_MILLIS, this::start);
    }

    private void copy(SimCluster to) {
        SimCluster from = to.peer();
        if (stalled
                || !to.controllerAnswers()
                || from.dead
                || world.network.isCut(to.id, from.id)
                || world.network.isCut(from.id, to.id)) {
            return;
        }
        for (SimBroker broker : to.brokers) {
            if (broker.isDriver() && broker.sendsHeartbeats()) {
                stale = stale == to ? null : stale;
                world.pulses.excuse(to);
                broker.permissionsCopied();
            }
        }
    }

    Standing told(TellWitness told, Standing known) {
        if (told.mirrors() && told.stamp() != null && known.heard().contains(told.clusterId())) {
            lastWords.put(new Era(told.seat(), told.floor().generation()), told.stamp());
        }
        return !world.weakened(Weakening.WITNESS_EXPECTS_THE_LAST_WORD)
                ? known
                : new Standing(
                        known.boot(),
                        known.floor(),
                        known.heard(),
                        known.aloneAt(),
                        known.quietMs(),
                        known.leftMs(),
                        known.grants(),
                        known.sealedFor(),
                        known.unbrokenSince(),
                        known.ageMs(),
                        known.peersPin(),
                        told.stamp(),
                        known.serial(),
                        known.moves());
    }

    void restored(SimCluster cluster) {
        Era era = Era.of(cluster.link());
        long stamp = SimStamps.of(cluster.image);
        boolean exposed = era != null
                && cluster.link().phase().mirrors()
                && lastWords.getOrDefault(era, 0L) > stamp
                && cluster.peer().brokers.stream()
                        .allMatch(broker ->
                                era.equals(Era.of(broker.view.link())) && SimStamps.of(broker.view) > stamp + 1)
                && SimStamps.of(cluster.peer().image) > stamp + 1
                // A writer that was restored as well may have gone back to another generation's stamps.
                && cluster.peer().link().generation() >= era.generation();
        stale = exposed ? cluster : null;
    }

    void checkReaders() {
        if (stale == null || stale.link() == null || !stale.link().phase().mirrors()) {
            stale = null;
        } else if (stale.brokers.stream().anyMatch(SimBroker::servesReaders)) {
            world.promises.fail(Promises.Invariant.OLD_METADATA_SERVES_NOBODY, stale.id + " has old permissions");
        }
    }
}
