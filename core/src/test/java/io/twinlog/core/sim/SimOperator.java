package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.Futures;
import io.twinlog.core.call.Operator;
import io.twinlog.core.call.SetFailoverPolicy;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.FailoverPolicy.Mode;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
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
        mix.addAll(Collections.nCopies(world.pick(0, 12, 12), this::switchover));
        boolean unattended = world.theme == World.Theme.UNATTENDED;
        mix.addAll(Collections.nCopies(unattended ? 0 : world.pick(0, 6, 6), this::failover));
        mix.addAll(Collections.nCopies(8, this::repair));
        mix.addAll(Collections.nCopies(world.pick(0, 0, 1), this::alter));
        mix.addAll(Collections.nCopies(world.pick(0, 0, 1), this::deleteSometimes));
        mix.addAll(Collections.nCopies(unattended ? 6 : world.pick(0, 0, 3), this::setPolicy));
        mix.add(cluster -> send(cluster, new Steps.DescribeProtocol(LINK)));
        mix.addAll(Collections.nCopies(world.synchronous ? 1 : 0, this::setMode));
        mix.addAll(Collections.nCopies(
                world.maintains ? 2 : 0, cluster -> send(cluster, new Operator.DisarmLink(LINK, false))));
        mix.addAll(Collections.nCopies(world.maintains ? 2 : 0, cluster -> send(cluster, new Operator.ArmLink(LINK))));
    }

    void start() {
        if (world.widens) {
            world.clock.after(
                    3000,
                    () -> send(
                            world.east,
                            new Operator.AlterLink(LINK, topics(0), null, null, null, null, null, null, null, null)));
        }
        if (world.synchronous) {
            world.clock.after(1500, () -> setMode(world.east));
        }
        actLater();
    }

    private void actLater() {
        world.clock.after(world.random.nextInt(2 * meanGapMillis), () -> {
            if (!world.calm) {
                act();
                actLater();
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
        boolean peerForgot =
                peer == null && cluster.peer().life > 0 && !cluster.peer().image.plainWriter();
        if (link == null) {
            if (world.calm
                    && peer == null
                    && cluster.life + cluster.peer().life > 0
                    && !cluster.peer().image.plainWriter()) {
                cluster.open();
            }
            create(cluster);
        } else if (mourned == cluster.peer()) {
            vouch(cluster);
        } else if (peerForgot
                && link.phase() != Phase.PROMOTING
                && !link.spec().peerClusterId().equals(cluster.peer().clusterId)) {
            // The status can only say that another cluster answers. The runbook does the rest.
            follow(cluster, link.state().inOffice() ? "'twinlog link replace-standby'" : "'twinlog failover'");
        } else if (!peerForgot
                && (peer == null || !peer.spec().id().equals(link.spec().id()))
                // A creation or a deletion ends by itself. An alteration waits for a standby that is gone.
                && (link.state().change() == null || link.state().change().kind() == Change.Kind.ALTER)) {
            send(cluster, new Operator.DeleteLink(LINK, false));
        } else if (link.spec().paused() && link.state().inOffice()) {
            send(cluster, new Operator.AlterLink(LINK, null, null, null, null, null, null, null, null, false));
        } else if (!world.calm && world.random.nextBoolean()) {
            flip(cluster, Kind.REJOIN, 0, false);
        } else {
            send(cluster, new Steps.DescribeProtocol(LINK));
        }
    }

    /** Does what a remedy says to do on this cluster. */
    private void follow(SimCluster cluster, String advice) {
        if (advice.contains("'twinlog rejoin' here")) {
            flip(cluster, Kind.REJOIN, 0, false);
        } else if (advice.contains("'twinlog link replace-standby'")) {
            send(cluster, new Operator.ReplaceStandby(LINK, null, List.of("peer"), null, false));
        } else if (advice.contains("'twinlog link replace-standby --vouch-peer-dead'")) {
            SimCluster writer = cluster.peer();
            if (writer.link() != null && writer.link().state().inOffice()) {
                follow(writer, "'twinlog link replace-standby'");
            } else if (world.calm) {
                flip(writer, Kind.FAILOVER, 0, true);
            }
        } else if (advice.contains("'twinlog link arm'")) {
            if (world.calm) {
                send(cluster, new Operator.ArmLink(LINK));
            }
        } else if (advice.contains("The witness has restarted")) {
            overcome(cluster, Stories.FAILOVER, "repeat with --vouch-peer-dead");
        } else if (advice.contains("'twinlog failover'")
                && !cluster.peer().image.plainWriter()) {
            flip(cluster, Kind.FAILOVER, 0, false);
        }
    }

    /** Does what a refusal says. The operator's word is given only once the storm is over, and only if it is true. */
    private void overcome(SimCluster cluster, Call<?> command, String refusal) {
        Link peer = cluster.peer().link();
        if (!world.calm
                || cluster.link() == null
                || (peer != null && peer.state().inOffice())) {
            return;
        }
        if (refusal.contains("restart the witness")) {
            world.witnessOf(cluster.link()).restart(0);
        } else if (refusal.contains("--degrade-after 1s")) {
            send(cluster, new SetFailoverPolicy(LINK, null, null, null, null, 1000L));
        } else if (peer == null && refusal.contains("delete it here and create it again")) {
            send(cluster, new Operator.DeleteLink(LINK, false));
        } else if (peer == null && refusal.contains("link delete --vouch-peer-dead")) {
            send(cluster, new Operator.DeleteLink(LINK, true));
        } else if (refusal.contains("--vouch-peer-dead") && command instanceof Operator.ReplaceStandby) {
            send(cluster, new Operator.ReplaceStandby(LINK, null, List.of("peer"), null, true));
        } else if (refusal.contains("repeat with --vouch-peer-dead") && command instanceof Operator.StartFlip) {
            flip(cluster, Kind.FAILOVER, 0, true);
        }
    }

    void create(SimCluster cluster) {
        if (cluster.link() == null && cluster.peer().link() == null && cluster.image.plainWriter()) {
            String url = World.FIRST_WITNESS;
            NameFilter all = NameFilter.ALL;
            List<String> peer = List.of("peer");
            send(
                    cluster,
                    new Operator.CreateLink(
                            LINK,
                            peer,
                            peer,
                            url,
                            url,
                            world.widens ? topics(2) : all,
                            all,
                            all,
                            List.of(),
                            false,
                            0,
                            false,
                            false,
                            false,
                            null,
                            null));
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
            send(
                    survivor,
                    world.maintains && world.random.nextBoolean()
                            ? new Operator.DisarmLink(LINK, true)
                            : new Operator.ContinueAlone(LINK));
        } else {
            flip(survivor, Kind.FAILOVER, 0, true);
        }
    }

    void switchover(SimCluster cluster) {
        flip(cluster, Kind.SWITCHOVER, world.pick(300, 1500, 6000, 30_000), false);
    }

    void failover(SimCluster cluster) {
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
        Operator.StartFlip flip = new Operator.StartFlip(LINK, kind, dryRun, timeoutMs, vouch)
                .deposingLiveWriter(world.random.nextInt(8) > 0);
        if (world.synchronous) {
            flip = flip.withId(world.randomId()).acceptingLoss(world.calm || world.random.nextInt(vouch ? 2 : 6) == 0);
            world.receipts.ordered(flip);
        }
        send(cluster, flip);
    }

    private void alter(SimCluster cluster) {
        int what = world.random.nextInt(5);
        send(
                cluster,
                new Operator.AlterLink(
                        LINK,
                        what == 0 ? topics(world.random.nextInt(3)) : null,
                        null,
                        null,
                        null,
                        what == 1 ? List.of("peer" + world.random.nextInt(3)) : null,
                        what == 2 ? world.pick(World.FIRST_WITNESS, World.SECOND_WITNESS) : null,
                        null,
                        what == 3 ? world.random.nextLong(1000) : null,
                        what == 4 ? true : null));
    }

    /** Each selects more than the next. */
    static NameFilter topics(int excluded) {
        return new NameFilter(List.of(".*"), List.of("x", "y").subList(0, excluded));
    }

    private void setPolicy(SimCluster cluster) {
        Mode mode = world.pick(Mode.ON, Mode.ON, Mode.ON, Mode.OBSERVE, Mode.OFF);
        Long maxLossMs = world.synchronous && world.random.nextInt(8) > 0 ? null : world.pick(3000L, 6000L, 30_000L);
        send(cluster, new SetFailoverPolicy(LINK, mode, maxLossMs, world.pick(2000L, 4000L)));
    }

    private void setMode(SimCluster cluster) {
        LinkMode mode = world.random.nextInt(8) > 0 ? LinkMode.SYNC : LinkMode.ASYNC;
        send(
                cluster,
                new SetFailoverPolicy(
                        LINK, null, null, null, mode, world.pick(1000L, 1000L, 3000L, FailoverPolicy.NEVER)));
    }

    private void deleteSometimes(SimCluster cluster) {
        if (world.random.nextInt(4) == 0) {
            send(cluster, new Operator.DeleteLink(LINK, false));
        }
    }

    void send(SimCluster cluster, Call<?> command) {
        world.network.enter(cluster, command, (answer, failure) -> {
            world.note(() -> cluster.id + " answers " + command + ": "
                    + (failure == null
                            ? answer instanceof Steps.ProtocolView view ? view.problems() : "ok"
                            : Futures.message(failure)));
            if (failure != null) {
                overcome(cluster, command, Futures.message(failure));
            } else if (answer instanceof Steps.ProtocolView status) {
                status.problems().stream()
                        .filter(problem -> problem.blocking() && !problem.code().equals("peer-silent"))
                        .forEach(problem -> follow(cluster, problem.remedy()));
            }
            if (answer instanceof Operator.Progress progress && progress.report() != null) {
                world.promises.reported(cluster, progress.report());
            }
            if (answer instanceof Operator.Progress progress
                    && progress.report() == null
                    && command instanceof Operator.StartFlip flip) {
                send(cluster, new Operator.FollowFlip(LINK, flip.kind(), progress.generation()));
            }
        });
    }
}
