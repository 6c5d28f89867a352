package io.twinlog.core.sim;

import java.util.HashSet;
import java.util.List;
import java.util.Set;

/** A twin behind the witness's name, as with a load balancer or a record in DNS that some brokers still cache. */
final class StrayWitnesses {
    private final World world;
    private final Set<String> misled = new HashSet<>();
    private SimWitness twin;

    StrayWitnesses(World world) {
        this.world = world;
    }

    void start() {
        if (world.calm) {
            return;
        }
        world.clock.after(world.random.nextInt(world.pick(5000, 40_000)), this::start);
        twin = twin == null ? new SimWitness(world, World.FIRST_WITNESS) : twin;
        boolean toTwin = misled.isEmpty() || world.random.nextBoolean();
        for (SimCluster cluster : world.pick(
                List.of(world.east),
                List.of(world.west),
                List.of(world.east, world.west),
                List.of(world.east, world.west))) {
            SimBroker left = world.random.nextBoolean() ? cluster.brokers.get(world.random.nextInt(3)) : null;
            cluster.brokers.stream().filter(broker -> broker != left).forEach(broker -> lead(broker, toTwin));
            if (left != null && world.random.nextBoolean()) {
                left.strandedUntil = World.STORM_MILLIS;
                left.peerlessUntil = world.pick(0L, World.STORM_MILLIS);
            }
        }
        world.note(() -> misled + " reach a twin of the witness");
    }

    void end() {
        misled.clear();
    }

    SimWitness reachedBy(SimBroker broker, SimWitness named) {
        return twin != null && misled.contains(broker.toString()) ? twin : named;
    }

    private void lead(SimBroker broker, boolean toTwin) {
        if (toTwin) {
            misled.add(broker.toString());
        } else {
            misled.remove(broker.toString());
        }
    }
}
