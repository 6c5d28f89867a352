package io.twinlog.agent.mirror;

import java.util.function.Function;
import java.util.concurrent.ConcurrentHashMap;
import java.util.Map;
import java.util.List;
import io.twinlog.agent.broker.Leases;
import io.twinlog.core.link.Link;
import org.jspecify.annotations.Nullable;

/**
 * The links that this broker found its cluster writing when it started, until its first lease. Any start may be from a backup,
 * and only a grant says: the others name the standby's stamp, and the cluster's own ends when it restarts as a whole.
 */
final class Unconfirmed {
    private final Function<String, @Nullable Link> links;
    private final Leases leases;
    private final Map<String, Link> found = new ConcurrentHashMap<>();
    private boolean started;

    Unconfirmed(Function<String, @Nullable Link> links, Leases leases) {
        this.links = links;
        this.leases = leases;
    }

    /** For each view of this run of the broker, on the metadata thread. The first comes before it leads anything. */
    void see(List<Link> current) {
        if (!started) {
            started = true;
            current.stream().filter(link -> link.state().inOffice()).forEach(link -> found.put(link.name(), link));
        }
    }

    boolean includes(Link link) {
        return isAny() && found.containsKey(link.name());
    }

    boolean isAny() {
        if (!found.isEmpty()) {
            found.values().removeIf(this::isSettled);
        }
        return !found.isEmpty();
    }

    private boolean isSettled(Link atStart) {
        Link now = links.apply(atStart.name());
        return now == null
                || !now.spec().id().equals(atStart.spec().id())
                || now.generation() != atStart.generation()
                || !now.state().inOffice()
|| leases.holds(now);
    }
}
