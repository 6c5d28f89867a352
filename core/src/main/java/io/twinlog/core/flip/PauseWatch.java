package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Bounds a switchover's pause when the driver has died in it. Kafka takes many seconds to notice that, so every broker
 * reopens a link that is still paused a little after the timeout.
 */
final class PauseWatch {
    private static final Duration DRIVERS_HEAD_START = Duration.ofMillis(500);

    private final Site site;

    /** By order, when this process first saw it. */
    private final Map<UUID, Timeline> pauses = new HashMap<>();

    /** The orders that were stored before this process saw their link, and so may be of any age. */
    private final Set<UUID> inherited = new HashSet<>();

    private Set<UUID> knownLinks = Set.of();

    PauseWatch(Site site) {
        this.site = site;
    }

    /** Runs whenever the links may have changed. */
    void observe() {
        Set<UUID> links = new HashSet<>();
        Set<UUID> orders = new HashSet<>();
        for (Link link : site.cluster.links()) {
            links.add(link.spec().id());
            Order order = pausing(link);
            if (order != null) {
                orders.add(order.id());
                timeline(order);
                if (!knownLinks.contains(link.spec().id())) {
                    inherited.add(order.id());
                }
            }
        }
        knownLinks = links;
        pauses.keySet().retainAll(orders);
        inherited.retainAll(orders);
    }

    /** For how much longer this process may hand over. */
    Duration left(Order order) {
        return inherited.contains(order.id())
                ? Duration.ZERO
                : timeline(order).left(Duration.ofMillis(order.timeoutMs()));
    }

    /** Runs at each heartbeat, which also repeats a commit that failed. */
    void reopenOverdue() {
        for (Link link : site.cluster.links()) {
            Order order = pausing(link);
            if (order != null
                    && timeline(order)
                            .left(DRIVERS_HEAD_START.plusMillis(order.timeoutMs()))
                            .isZero()) {
                site.commit(
                        Transitions.reopen(link, Handover.TIMED_OUT),
                        Handover.timedOut(site, link, order, "its driver was silent"));
            }
        }
    }

    private Timeline timeline(Order order) {
        return pauses.computeIfAbsent(order.id(), id -> new Timeline(site.loop, order));
    }

    private static @Nullable Order pausing(Link link) {
        return link.state().inOffice() ? link.state().order() : null;
    }
}
