package io.twinlog.core.sim;

import io.twinlog.core.Futures;
import io.twinlog.core.call.Call;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport.Kind;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;

/** Gives commands at random, on either cluster and in any state, and after the storm does what the manual says. */
final class SimOperator {
    private static final String LINK = "main";

    /** The cluster that the operator has seen die with the witness, and vouches for. */
    SimCluster mourned;

    private final World world;
    private final List<Consumer<SimCluster>> mix = new ArrayList<>();
    private final int meanGapMillis;

    SimOperator(World world) {
        this.world = world;
        meanGapMillis = world.pick(200, 600, 2000);
        mix.addAll(Collections.nCopies(world.pick(0, 6, 6), this::switchover));
        mix.addAll(Collections.nCopies(world.pick(0, 6, 6), this::failover));
        mix.addAll(Collections.nCopies(8, this::repair));
        mix.addAll(Collections.nCopies(world.pick(0, 0, 1), this::alter));
        mix.addAll(Collections.nCopies(world.pick(0, 0, 1), this::deleteSometimes));
        mix.add(cluster -> send(cluster, new Steps.DescribeProtocol(LINK)));
    }

    void start() {
        world.clock.after(world.random.nextInt(2 * meanGapMillis), () -> {
            if (!world.calm) {
                act();
                start();
            }
        });
    }

    void act() {
        if (!world.calm) {
            mix.get(world.random.nextInt(mix.size())).accept(world.anyCluster());
        }
    }

    void repair(SimCluster cluster) {
        Link link = cluster.link();
        Link peer = cluster.peer().link();
        if (link == null) {
            create(cluster);
        } else if (mourned == cluster.peer()) {
            vouch(cluster);
        } else if ((peer == null || !peer.spec().id().equals(link.spec().id()))
                // A creation or a deletion ends by itself. An alteration waits for a standby that is gone.
                && (link.state().change() == null || link.state().change().kind() == Change.Kind.ALTER)) {
            send(cluster, new Operator.DeleteLink(LINK, false));
        } else if (link.spec().paused() && link.phase() != Phase.DEPOSED) {
            send(cluster, new Operator.AlterLink(LINK, null, null, null, null, null, null, null, null, false));
        } else if (link.phase() == Phase.DEPOSED || !world.calm) {
            flip(cluster, Kind.REJOIN, 0, false);
        }
    }

    void create(SimCluster cluster) {
        if (cluster.link() == null && cluster.peer().link() == null && cluster.image.plainWriter()) {
            String url = World.FIRST_WITNESS;
            NameFilter all = NameFilter.ALL;
            List<String> peer = List.of("peer");
            send(cluster, new Operator.CreateLink(LINK, peer, peer, url, url, all, all, all, List.of(), false));
        }
    }

    private void vouch(SimCluster survivor) {
        Link dead = mourned.link();
        boolean staysFenced = dead != null
                && (dead.phase().mirrors()
                        || (dead.phase().writerSide()
                                && dead.state().arming().bindsWriter()
                                && dead.generation() <= survivor.link().generation()));
        world.promises.oneWriterWaived |= !staysFenced;
        if (survivor.link().phase().writerSide()) {
            send(survivor, new Operator.ContinueAlone(LINK));
        } else {
            flip(survivor, Kind.FAILOVER, 0, true);
        }
    }

    private void switchover(SimCluster cluster) {
        flip(cluster, Kind.SWITCHOVER, world.pick(300, 1500, 6000, 30_000), false);
    }

    private void failover(SimCluster cluster) {
        if (world.weakened(Weakening.WITNESS_SEALED_FIRST)
                && cluster.link() != null
                && cluster.link().state().promotable()) {
            world.witnessOf(cluster.link()).sealEarly(cluster);
            world.clock.after(world.random.nextInt(5000), () -> flip(cluster, Kind.FAILOVER, 0, false));
        } else {
            flip(cluster, Kind.FAILOVER, 0, false);
        }
    }

    private void flip(SimCluster cluster, Kind kind, long timeoutMs, boolean vouch) {
        boolean dryRun = !world.calm && world.random.nextInt(10) == 0;
        send(
                cluster,
                new Operator.StartFlip(LINK, kind, dryRun, timeoutMs, vouch)
                        .deposingLiveWriter(world.random.nextInt(8) > 0));
    }

    private void alter(SimCluster cluster) {
        int what = world.random.nextInt(5);
        send(
                cluster,
                new Operator.AlterLink(
                        LINK,
                        what == 0 ? new NameFilter(List.of(".*"), List.of("x" + world.random.nextInt(3))) : null,
                        null,
                        null,
                        null,
                        what == 1 ? List.of("peer" + world.random.nextInt(3)) : null,
                        what == 2 ? world.pick(World.FIRST_WITNESS, World.SECOND_WITNESS) : null,
                        null,
                        what == 3 ? world.random.nextLong(1000) : null,
                        what == 4 ? true : null));
    }

    private void deleteSometimes(SimCluster cluster) {
        if (world.random.nextInt(4) == 0) {
            send(cluster, new Operator.DeleteLink(LINK, false));
        }
    }

    private void send(SimCluster cluster, Call<?> command) {
        world.network.enter(cluster, command, (answer, failure) -> {
            world.note(() ->
                    cluster.id + " answers " + command + ": " + (failure == null ? "ok" : Futures.message(failure)));
            if (answer instanceof Operator.Progress progress
                    && progress.report() == null
                    && command instanceof Operator.StartFlip flip) {
                send(cluster, new Operator.FollowFlip(LINK, flip.kind(), progress.generation()));
            }
        });
    }
}
