package io.twinlog.core.lease;

import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;

/**
 * On a writer's broker: the standby's {@linkplain io.twinlog.core.link.Stamps stamp}, as grantors have named it. It keeps
 * the lowest of the generation, so that metadata which is only late soon reaches it. For any thread.
 */
public final class NamedStamps {
    private record Named(int generation, long stamp) {}

    private final Map<UUID, Named> lowest = new ConcurrentHashMap<>();

    /** Returns whether that changed anything. */
    public boolean heard(Link link, long stamp) {
        Named before = lowest.get(link.spec().id());
        Named after = lowest.merge(
                link.spec().id(),
                new Named(link.generation(), stamp),
                (old, next) -> next.generation() > old.generation()
                                || (next.generation() == old.generation() && next.stamp() < old.stamp())
                        ? next
                        : old);
        return !after.equals(before);
    }

    /** The least that this cluster's metadata must have for it to take records. */
    public long required(Link link) {
        Named named = lowest.get(link.spec().id());
        return named != null
                        && named.generation() == link.generation()
                        && link.state().inOffice()
                ? named.stamp()
                : 0;
    }
}
