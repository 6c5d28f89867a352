package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.time.Duration;
import java.util.List;
import java.util.TreeSet;

/**
 * Lets the next broker carry a promotion on while the driver is silent, which Kafka takes 9 s to notice. Two drivers
 * are safe, so a wrong guess costs nothing.
 */
final class Deputy {
    private static final Duration SILENT_AFTER = Duration.ofSeconds(1);

    private final Site site;
    private long heardNanos;

    Deputy(Site site) {
        this.site = site;
        heardNanos = site.loop.nanos();
    }

    /** Runs at each heartbeat. */
    void check() {
        List<Integer> live = List.copyOf(new TreeSet<>(site.cluster.liveBrokers()));
        boolean next = live.indexOf(site.cluster.brokerId()) == 1 && !site.cluster.isDriver();
        if (next && site.cluster.links().stream().anyMatch(Deputy::mayBePromoted)) {
            site.call(new Address.Broker(live.get(0)), new DriverCalls.GreetCluster(), SILENT_AFTER)
                    .thenRun(() -> heardNanos = site.loop.nanos());
        } else {
            heardNanos = site.loop.nanos();
        }
    }

    /** The other phases have steps that only the driver itself serves. */
    boolean drives(Link link) {
        return mayBePromoted(link) && site.loop.nanos() - heardNanos > SILENT_AFTER.toNanos();
    }

    private static boolean mayBePromoted(Link link) {
        return link.phase() == Phase.FOLLOWING || link.phase() == Phase.PROMOTING;
    }
}
