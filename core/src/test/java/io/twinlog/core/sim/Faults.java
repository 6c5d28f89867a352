package io.twinlog.core.sim;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.link.Link;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** Breaks things at random. Each run draws its own mix, so that some runs are all of one kind. */
final class Faults {
    private final World world;
    private final List<Runnable> mix = new ArrayList<>();
    private final int meanGapMillis;
    private final double transitionShare;

    Faults(World world) {
        this.world = world;
        meanGapMillis = world.pick(1500, 5000, 20_000);
        transitionShare = world.pick(0.0, 0.1, 0.4);
        List<Runnable> kinds = List.of(
                this::cutLine,
                this::cutRegionsApart,
                this::cutRegionsApart,
                this::loseLinesInTurn,
                this::restartWitness,
                this::restartWitness,
                this::strandBroker,
                this::confineBroker,
                this::lagBroker,
                this::pauseBroker,
                this::restartBroker,
                this::changeController,
                this::loseLeader,
                this::jumpClock,
                this::restartRegion);
        for (Runnable kind : kinds) {
            mix.addAll(Collections.nCopies(world.pick(0, 0, 1, 5), kind));
        }
        if (world.synchronous) {
            for (Runnable kind : List.<Runnable>of(
                    this::delayLog, this::dropRecords, this::losePower, this::dieByDegrees, this::degradeUnseen)) {
                mix.addAll(Collections.nCopies(world.pick(0, 1, 5), kind));
            }
        }
    }

    void start() {
        world.clock.after(world.random.nextInt(2 * meanGapMillis), () -> {
            if (!world.calm) {
                strike();
                start();
            }
        });
    }

    /** Most windows for error open at a transition, so faults are drawn to them. */
    void onTransition() {
        if (world.random.nextDouble() < transitionShare) {
            world.clock.after(world.random.nextInt(world.pick(1, 100, 2000)), this::strike);
        }
    }

    /** Faults come in bursts, and an operator who sees one gives commands. */
    private void strike() {
        if (!world.calm && !mix.isEmpty()) {
            mix.get(world.random.nextInt(mix.size())).run();
            world.clock.after(world.random.nextInt(1000), world.operator::act);
            if (world.random.nextInt(3) == 0) {
                world.clock.after(world.random.nextInt(500), this::strike);
            }
        }
    }

    /** As it is handed the link, so that the old writer may have to take it back. */
    void strikeNewWriter(SimCluster cluster) {
        switch (world.random.nextInt(3)) {
            case 0 -> cutRegionsApart();
            case 1 -> cluster.changeController(until(cluster.id + " has no controller") - world.clock.millis());
            default -> {
                long end = until(cluster.id + " is frozen");
                cluster.brokers.forEach(broker -> broker.pausedUntil = end);
            }
        }
    }

    /** One broker has only its controller's leases, and misses that they were shortened. The link is armed, and fails over at once. */
    void armBesideALongLease(SimCluster disarmed) {
        if (!world.calm && world.clock.millis() < World.STORM_MILLIS - 15_000 && world.random.nextInt(4) == 0) {
            SimBroker apart = disarmed.brokers.get(2);
            world.clock.after(1500, () -> {
                apart.confinedUntil = world.clock.millis() + 12_000;
                apart.laggingUntil = apart.confinedUntil;
                world.operator.send(disarmed, new SetFailoverPolicy(null, null, null, 2000L));
            });
            world.clock.after(7000, () -> world.operator.send(disarmed, new Operator.ArmLink(null)));
            world.clock.after(7500, () -> world.operator.failover(disarmed.peer()));
        }
    }

    /** Just as the other cluster decides to take over from it. */
    void returnInTheNickOfTime(SimCluster cluster) {
        if (!world.calm && world.random.nextBoolean()) {
            world.note(() -> cluster.id + " is back");
            cluster.brokers.forEach(broker -> broker.confinedUntil = 0);
            cluster.controllerDownUntil = 0;
            world.network.heal();
        }
    }

    /** It may lose the line first, and then writes on for longer than its standby can know. */
    void isolateRegion() {
        SimCluster cluster = world.anyCluster();
        cutRegionsApart();
        world.clock.after(world.pick(0, 0, 3000), () -> {
            if (!world.calm) {
                long end = until(cluster.id + " is isolated");
                cluster.brokers.forEach(broker -> broker.confinedUntil = end);
            }
        });
    }

    /** Kills a region and every witness until the run heals. */
    void disaster(SimCluster cluster) {
        world.note(() -> cluster.id + " and the witnesses die");
        kill(cluster);
        world.witnesses.values().forEach(witness -> witness.restart(World.STORM_MILLIS - world.clock.millis()));
    }

    void revive(SimCluster cluster) {
        if (world.clock.millis() < cluster.restoredAt) {
            return;
        }
        if (cluster.dead) {
            cluster.changeController(0);
        }
        cluster.dead = false;
        SimCluster.BROKER_IDS.forEach(id -> restart(cluster, id));
    }

    void kill(SimCluster cluster) {
        cluster.dead = true;
        cluster.brokers.forEach(broker -> broker.killed = true);
    }

    private void cutLine() {
        List<String> sites = new ArrayList<>(List.of("east", "west", anyWitness().url));
        String from = sites.remove(world.random.nextInt(3));
        String to = sites.get(world.random.nextInt(2));
        long millis = duration();
        boolean bothWays = world.random.nextBoolean();
        world.note(() -> "cut " + from + (bothWays ? " <-> " : " -> ") + to + " for " + millis);
        world.network.cut(from, to, millis);
        if (bothWays) {
            world.network.cut(to, from, millis);
        }
    }

    void cutRegionsApart() {
        long millis = until("the regions are cut apart") - world.clock.millis();
        world.network.cut("east", "west", millis);
        world.network.cut("west", "east", millis);
    }

    /** A region's leases then come from the standby alone, until that line goes too, and maybe its controller. */
    private void loseLinesInTurn() {
        SimCluster cluster = world.anyCluster();
        world.network.cut(
                cluster.id, anyWitness().url, until(cluster.id + " loses its witness") - world.clock.millis());
        world.clock.after(world.random.nextInt(6000), () -> {
            if (!world.calm) {
                cutRegionsApart();
                if (world.random.nextBoolean()) {
                    cluster.peer().changeController(world.random.nextInt(300));
                }
                world.clock.after(world.random.nextInt(1000), world.operator::act);
            }
        });
    }

    private void restartWitness() {
        SimWitness witness = anyWitness();
        if (witness.answers()) {
            world.note(() -> witness.url + " restarts");
            witness.restart(world.pick(0, 0, 0, 300, 8000));
        }
    }

    private void strandBroker() {
        SimBroker broker = anyBroker();
        broker.strandedUntil = until(broker + " is stranded");
    }

    private void confineBroker() {
        SimBroker broker = anyBroker();
        broker.confinedUntil = until(broker + " is cut off from the other sites");
    }

    private void lagBroker() {
        SimBroker broker = anyBroker();
        broker.laggingUntil = until(broker + " lags");
    }

    private void pauseBroker() {
        SimBroker broker = anyBroker();
        broker.pausedUntil = until(broker + " is paused");
    }

    private void restartBroker() {
        SimBroker broker = anyBroker();
        broker.killed = true;
        world.clock.after(
                until(broker + " is killed") - world.clock.millis(), () -> restart(broker.cluster, broker.id));
    }

    private void delayLog() {
        world.receipts.lateUntil = world.clock.millis() + world.random.nextInt(1000);
    }

    private void dropRecords() {
        SimBroker broker = anyBroker();
        broker.run(broker::dropRecords);
    }

    /** A region loses its witness and its driver, degrades, and dies. */
    private void dieByDegrees() {
        SimCluster cluster = world.anyCluster();
        world.network.cut(
                cluster.id, anyWitness().url, until(cluster.id + " loses its witness") - world.clock.millis());
        cluster.brokers.get(0).pausedUntil = until(cluster.id + " loses its driver");
        delayLog();
        world.clock.after(world.random.nextInt(1500), () -> {
            if (!world.calm) {
                long end = until(cluster.id + " is isolated");
                cluster.brokers.forEach(broker -> broker.confinedUntil = end);
                world.operator.act();
            }
        });
    }

    /** A region degrades behind a cut line and falls silent, and then the witness restarts. */
    private void degradeUnseen() {
        SimCluster cluster = world.anyCluster();
        cutRegionsApart();
        world.clock.after(1500 + world.random.nextInt(1000), () -> {
            if (!world.calm) {
                long end = until(cluster.id + " is isolated");
                cluster.brokers.forEach(broker -> broker.confinedUntil = end);
                restartWitness();
            }
        });
    }

    private void losePower() {
        SimCluster cluster = world.anyCluster();
        boolean lived = !cluster.dead;
        restartRegion(cluster);
        if (lived && cluster.dead) {
            world.receipts.lostTail(cluster);
        }
    }

    private void restartRegion() {
        restartRegion(world.anyCluster());
    }

    private void restartRegion(SimCluster cluster) {
        if (!cluster.dead && world.random.nextInt(4) == 0) {
            kill(cluster);
            world.clock.after(until(cluster.id + " is killed") - world.clock.millis(), () -> {
                if (world.operator.mourned != cluster) {
                    revive(cluster);
                }
            });
        }
    }

    private void restart(SimCluster cluster, int id) {
        if (!cluster.dead && cluster.brokers.get(id).killed) {
            cluster.brokers.set(id, new SimBroker(world, cluster, id));
        }
    }

    private void changeController() {
        SimCluster cluster = world.anyCluster();
        world.note(() -> cluster.id + " changes its controller");
        cluster.changeController(world.random.nextInt(3000));
    }

    private void loseLeader() {
        world.steps.leaderlessUntil = until("a partition is leaderless");
    }

    private void jumpClock() {
        anyBroker().jumpWallClock(world.random.nextLong(-3_600_000, 3_600_000));
    }

    private long until(String what) {
        long end = Math.min(World.STORM_MILLIS, world.clock.millis() + duration());
        world.note(() -> what + " until " + end);
        return end;
    }

    private long duration() {
        return 1 + world.random.nextInt(world.pick(3000, 12_000, 40_000));
    }

    private SimBroker anyBroker() {
        return world.anyCluster().brokers.get(world.random.nextInt(SimCluster.BROKER_IDS.size()));
    }

    private SimWitness anyWitness() {
        Link link = world.anyCluster().link();
        return link == null ? world.witnesses.get(World.FIRST_WITNESS) : world.witnessOf(link);
    }
}
