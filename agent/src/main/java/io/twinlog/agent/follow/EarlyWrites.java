package io.twinlog.agent.follow;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.apache.kafka.common.requests.ProduceRequest;
import org.apache.kafka.network.Request;

/**
 * Knows the writes that may have been sent before a failover opened their link. The old writer still had its lease, so a
 * client that gave up waiting here may have had the same records acknowledged there, and they are then reported as lost.
 * The network can hold a write for long, but its connection was greeted before it was sent.
 */
final class EarlyWrites {
    private static final int MAX_CONNECTIONS = 200_000;
    private static final int NONE = -1;

    /** For the writes that waited here on a connection without a greeting. */
    private final Map<UUID, Long> lastArrivalNanos = new ConcurrentHashMap<>();

    /** By connection, the generation of each link that this cluster wrote at its greeting. */
    private final Recent<String, Map<UUID, Integer>> greetedIn = new Recent<>(MAX_CONNECTIONS);

    void greeted(Request request, Followed followed) {
        greetedIn.put(
                request.context().connectionId,
                followed.links().stream()
                        .filter(link -> link.phase().writerSide())
                        .collect(
                                Collectors.toUnmodifiableMap(link -> link.spec().id(), Link::generation)));
    }

    /** For each request that is looked at during a failover. */
    void note(Request request, Link link) {
        lastArrivalNanos.merge(link.spec().id(), request.startTimeNanos(), Math::max);
    }

    /** A transaction of that time can never commit, and a write that wants no answer is never sent twice. */
    boolean mayBeAbandoned(Request request, Link link, LinkView view) {
        if (!(request.body() instanceof ProduceRequest produce)
                || produce.transactionalId() != null
                || produce.acks() == 0) {
            return false;
        }
        Long last = lastArrivalNanos.get(link.spec().id());
        if (last != null && request.startTimeNanos() <= last) {
            return true;
        }
        if (view.cuts(link).filter(Cuts::lossy).isEmpty()) {
            return false;
        }
        Map<UUID, Integer> written = greetedIn.get(request.context().connectionId);
        return written != null && written.getOrDefault(link.spec().id(), NONE) != link.generation();
    }
}
