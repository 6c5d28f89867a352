package io.twinlog.core.sim;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Order;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;

/** Judges why a writer stops waiting for its standby. */
final class SimCauses {
    /** For this long, a fellow's silence counts as a doubt. */
    private static final long SILENCE_MILLIS = 14_000;

    /** @param doubters the live brokers that have doubted their logs for all of it */
    private record Wait(LinkVersion link, long since, Set<SimBroker> doubters) {}

    private final World world;
    private final Map<SimBroker, Wait> waits = new HashMap<>();

    SimCauses(World world) {
        this.world = world;
    }

    void late(SimBroker broker) {
        LinkVersion at = broker.view.link().at();
        Wait begun = new Wait(at, world.clock.millis(), new HashSet<>(broker.cluster.brokers));
        waits.merge(broker, begun, (earlier, next) -> earlier.link().equals(at) ? earlier : next)
                .doubters()
                .removeIf(fellow -> !doubts(fellow) || !broker.view.live().contains(fellow.id));
    }

    private static boolean doubts(SimBroker broker) {
        return broker.doubtsItsLogs && !broker.killed;
    }

    void proposed(SimBroker broker, Link was, Link next) {
        Wait wait = waits.get(broker);
        if (wait != null
                && wait.link().equals(was.at())
                && degrades(was, next)
                && next.spec().equals(was.spec())
                && next.state().ticket().equals(was.state().ticket())
                && world.clock.millis() - wait.since() < SILENCE_MILLIS
                && wait.doubters().stream().anyMatch(SimCauses::doubts)) {
            fail(broker + " degrades the link while " + wait.doubters() + " doubt their logs");
        }
    }

    void stored(Link was, Image after) {
        Link now = after.link();
        boolean never = now.spec().failover().waitsForEver();
        Order order = now.state().order();
        if (never && order != null && order.orderedBy().equals("the switchover's timeout")) {
            fail("a link that never degrades is taken back unasked");
        }
        if (degrades(was, now) && !notes(was, after, "degraded")) {
            fail("no cause is recorded for " + now.state());
        }
        if (degrades(was, now) && never && !notes(was, after, "disarmed") && !notes(was, after, "continue-alone")) {
            fail("nobody has ordered " + now.state());
        }
    }

    static boolean notes(Link was, Image after, String kind) {
        return after.attachments()
                .getOrDefault("outbox", "")
                .contains("/" + kind + "/" + was.state().version() + "\"");
    }

    private static boolean degrades(Link was, Link now) {
        return was.state().inOffice()
                && now.spec().synchronous()
                && was.state().protection().holdingSince() != null
                && now.state().protection().degraded();
    }

    private void fail(String detail) {
        world.promises.fail(Promises.Invariant.ONLY_A_NAMED_CAUSE_DEGRADES, detail);
    }
}
