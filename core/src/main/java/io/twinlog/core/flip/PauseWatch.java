package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/**
 * Bounds a switchover's pause when the driver has died in it. Kafka takes many seconds to notice that, so every broker
 * reopens a link that is still paused a little after the timeout.
 */
final class PauseWatch {
    private static final Duration DRIVERS_HEAD_START = Duration.ofMillis(500);

    private final Site site;
    private Map<UUID, Timeline> pauses = Map.of();

    PauseWatch(Site site) {
        this.site = site;
    }

    /** Runs at each heartbeat, which also repeats a commit that failed. */
    void check() {
        Map<UUID, Timeline> current = new HashMap<>();
        for (Link link : site.cluster.links()) {
            Order order = link.state().order();
            if (order != null && link.state().inOffice()) {
                Timeline timeline =
                        Objects.requireNonNullElseGet(pauses.get(order.id()), () -> new Timeline(site.loop, order));
                current.put(order.id(), timeline);
                if (timeline.left(DRIVERS_HEAD_START.plusMillis(order.timeoutMs()))
                        .isZero()) {
                    site.commit(
                            Transitions.reopen(link), Handover.abandoned(site, link, order, "its driver was silent"));
                }
            }
        }
        pauses = current;
    }
}
