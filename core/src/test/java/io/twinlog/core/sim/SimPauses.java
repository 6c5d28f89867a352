package io.twinlog.core.sim;

import io.twinlog.core.Call;
import io.twinlog.core.call.ProtocolVersion.AskVersion;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.HashMap;
import java.util.Map;

/** Watches for how long a driver that could act keeps writes paused for a standby that does not answer it. */
final class SimPauses {
    private static final long LONGEST_MILLIS = 7500;

    private record Wait(Link link, long millis) {}

    private final World world;
    private final Map<SimBroker, Wait> waits = new HashMap<>();

    SimPauses(World world) {
        this.world = world;
    }

    void sent(SimBroker caller, Call<?> call) {
        if (call instanceof Store.CommitLink commit
                && commit.next() != null
                && commit.next().phase() != Phase.FENCED) {
            waits.remove(caller);
        }
    }

    void answered(SimBroker caller, Call<?> call) {
        if (call instanceof AskVersion) {
            waits.remove(caller);
        }
    }

    void check(SimCluster cluster, long passedMillis) {
        for (SimBroker broker : cluster.brokers) {
            Link link = broker.view.link();
            boolean paused = link != null && link.phase() == Phase.FENCED && link.equals(cluster.link());
            boolean awake = broker.sendsHeartbeats() && world.clock.millis() >= broker.tasksHeldUntil;
            if (!paused || !broker.isDriver() || !awake) {
                waits.remove(broker);
                continue;
            }
            Wait before = waits.get(broker);
            long millis = before != null && before.link().equals(link) ? before.millis() + passedMillis : 0;
            waits.put(broker, new Wait(link, millis));
            if (millis > LONGEST_MILLIS) {
                world.promises.fail(Promises.Invariant.NO_LONG_PAUSE_FOR_THE_SILENT, broker + " still waits");
            }
        }
    }
}
