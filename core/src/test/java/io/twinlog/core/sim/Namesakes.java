package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.ProtocolVersion;
import io.twinlog.core.flip.DriverCalls;
import io.twinlog.core.link.Change;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Tenure;
import java.util.List;

/** The machines of a cluster that was installed again start once more, with their old disks, ID and addresses. */
final class Namesakes {
    /** Null until they start. */
    SimCluster old;

    /** In a story: whether the addresses lead to them. In a storm any call may. */
    boolean hasAddresses;

    private final World world;
    private SimCluster successor;
    private String clusterId;
    private Image disks;
    private int replacedAtRevision;
    private boolean ended;

    Namesakes(World world) {
        this.world = world;
    }

    void setAside(SimCluster cluster) {
        if (old == null && cluster.link() != null) {
            successor = cluster;
            clusterId = cluster.clusterId;
            disks = cluster.image;
        }
    }

    /** A second loss of state makes the writer's word uncertain, which other promises judge. */
    void restoring(SimCluster cluster, Image backup) {
        if (old != null) {
            end();
        } else if (cluster != successor || backup.link() != null) {
            disks = null;
        }
    }

    void stored(SimCluster cluster, Link was, Link now) {
        if (now == null) {
            end();
            return;
        }
        Change change = now.state().change();
        boolean replaces = was != null
                && change != null
                && change.kind() == Change.Kind.CREATE
                && was.state().change() == null;
        if (replaces
                && disks != null
                && cluster == successor.peer()
                && now.generation() >= disks.link().state().ticket().generation()
                && now.state().agreement().revision()
                        > disks.link().state().agreement().revision()) {
            replacedAtRevision = now.state().agreement().revision();
            if (!world.calm && world.protocol >= ProtocolVersion.SEVENTH) {
                world.clock.after(world.random.nextInt(8000), this::startOnceAllKnow);
            }
        }
    }

    /** A broker that has yet to see the replacement goes by the old standby, and the new one is not armed before it has. */
    private void startOnceAllKnow() {
        if (ended || old != null || disks == null) {
            return;
        }
        if (successor.link() != null
                && successor.peer().brokers.stream().allMatch(broker -> knowsOfIt(broker.view.link()))) {
            start();
        } else {
            world.clock.after(1000, this::startOnceAllKnow);
        }
    }

    private boolean knowsOfIt(Link link) {
        return link != null && link.state().agreement().revision() >= replacedAtRevision;
    }

    void start() {
        world.note(() -> "the old " + successor.id + " starts again");
        old = new SimCluster(world, successor.id, false);
        old.clusterId = clusterId;
        old.returnTo(disks);
        old.start();
    }

    void end() {
        ended = true;
        if (old != null) {
            world.faults.kill(old);
        }
    }

    boolean includes(SimCluster cluster) {
        return cluster == old;
    }

    /** Who gets a call to that cluster's addresses. */
    SimCluster answering(SimCluster addressed) {
        boolean lives = old != null && !old.dead && addressed == successor;
        return lives && (hasAddresses || (!world.calm && world.random.nextInt(4) == 0)) ? old : addressed;
    }

    void answered(SimBroker caller, SimCluster callee, Call<?> call, Throwable failure) {
        boolean trusted = call instanceof LeaseCalls.AskStandby || call instanceof DriverCalls.TradeNews;
        if (call instanceof DriverCalls.Readmit && callee == old) {
            end();
        } else if (trusted && failure == null && (callee == old || caller.cluster == old) && !old.dead) {
            fail(call + " passed between " + caller + " and the old " + old.id);
        }
    }

    /** The writer would let its answers go on them, although its real standby may lack the records. */
    void sendReceipts() {
        if (old == null || old.dead || old.link() == null || !old.link().phase().mirrors()) {
            return;
        }
        for (SimBroker writer : old.peer().brokers) {
            try {
                Tenure.checkCall(List.of(Tenure.of(old.link())), writer.links());
                fail(writer + " takes the receipts of the old " + old.id);
            } catch (Refusal refused) {
                // As it must be.
            }
        }
    }

    void storedByOld(Link was, Link now) {
        if (!old.dead
                && now != null
                && (knowsOfIt(now) || (now.phase() == Phase.PROMOTING && was.phase() != Phase.PROMOTING))) {
            fail("the old " + old.id + " stores " + now.state());
        }
    }

    private void fail(String detail) {
        world.promises.fail(Promises.Invariant.REPLACED_COUNTS_FOR_NOTHING, detail);
    }
}
