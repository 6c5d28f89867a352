package io.twinlog.core.sim;

import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.lease.Pulse;
import io.twinlog.core.link.Link;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/** Raises the pulse on a cluster's disks as the agent does, and watches whom a standby on older disks serves. */
final class SimPulses {
    private static final long TURN_MILLIS = 1000;

    private final World world;
    private final Map<SimCluster, Long> onDisk = new HashMap<>();
    private final Map<Image, Long> inBackups = new IdentityHashMap<>();

    /** A standby that has not copied permissions since it went back to a pulse that the witness has passed. */
    private SimCluster old;

    SimPulses(World world) {
        this.world = world;
    }

    void start() {
        turn(world.east);
        turn(world.west);
        world.clock.after(TURN_MILLIS, this::start);
    }

    private void turn(SimCluster cluster) {
        Link link = cluster.link();
        if (link == null || cluster.dead) {
            return;
        }
        boolean beats = link.phase().writerSide() || cluster.brokers.stream().anyMatch(SimBroker::servesReaders);
        if (beats) {
            onDisk.put(cluster, world.clock.millis());
        }
        long own = onDisk.getOrDefault(cluster, 0L);
        SimWitness witness = world.witnessOf(link);
        boolean reached = witness.answers()
                && !world.network.isCut(cluster.id, witness.url)
                && !world.network.isCut(witness.url, cluster.id);
        boolean current =
                reached && witness.pulse(new Pulse(Seat.of(link), cluster.clusterId, 0, beats ? own : 0)) <= own;
        if (current) {
            excuse(cluster);
        }
        if (current || world.weakened(Weakening.ANY_DISK_IS_CURRENT)) {
            cluster.brokers.forEach(broker -> broker.driver.oldMetadata().disksAreCurrent(link, true));
        }
    }

    void backedUp(SimCluster cluster, Image backup) {
        inBackups.put(backup, onDisk.getOrDefault(cluster, 0L));
    }

    void restored(SimCluster cluster, Image backup) {
        onDisk.put(cluster, inBackups.getOrDefault(backup, 0L));
        old = cluster;
    }

    /** Its permissions are new again, or the witness has no later pulse, as after its restart. */
    void excuse(SimCluster cluster) {
        old = old == cluster ? null : old;
    }

    void checkReaders() {
        if (old == null || old.link() == null || !old.link().phase().mirrors()) {
            old = null;
        } else if (old.brokers.stream().anyMatch(SimBroker::servesReaders)) {
            world.promises.fail(Promises.Invariant.OLD_METADATA_SERVES_NOBODY, old.id + " is on old disks");
        }
    }
}
