package io.twinlog.agent.follow;

import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;

/**
 * Knows the writes that reached this broker before a failover opened their link. The old writer still had its lease, so a
 * client that gave up waiting here may have had the same records acknowledged there, and they are then reported as lost.
 */
final class EarlyWrites {
    private final Map<UUID, Long> lastArrivalNanos = new ConcurrentHashMap<>();

    /** For each request that is looked at during a failover. */
    void note(Request request, Link link) {
        lastArrivalNanos.merge(link.spec().id(), request.startTimeNanos(), Math::max);
    }

    /** A transaction of that time can never commit, and a write that wants no answer is never sent twice. */
    boolean mayBeAbandoned(Request request, Link link) {
        Long last = lastArrivalNanos.get(link.spec().id());
        return last != null
                && request.startTimeNanos() <= last
                && request.body() instanceof ProduceRequest produce
                && produce.transactionalId() == null
                && produce.acks() != 0;
    }
}
