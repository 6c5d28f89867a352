package io.twinlog.agent.point;

import io.twinlog.core.producers.Recent;
import java.util.Map;
import java.util.WeakHashMap;

/**
 * Keeps a request for markers of version 1 from landing after its own retry, when it would end the producer's next
 * transaction. A coordinator sends one at a time, and gives it up only with its connection.
 */
final class MarkerOrder {
    private static final int MAX_SENDERS = 10_000;

    private record Origin(String sender, String connection) {}

    /** By coordinator, the connection of its last request. */
    private final Recent<String, String> connections = new Recent<>(MAX_SENDERS);

    /** The keys are weak, so a request that is dropped unanswered holds up no other for good. */
    private final Map<Object, Origin> unanswered = new WeakHashMap<>();

    /**
     * A change of connection costs a retry, which only a live one can bring. That then waits for the request that was given up,
     * whose thread may only have stalled.
     */
    synchronized boolean admits(Object request, String sender, String connection) {
        String last = connections.put(sender, connection);
        boolean admitted = (last == null || last.equals(connection))
                && unanswered.values().stream()
                        .noneMatch(other -> other.sender().equals(sender)
                                && !other.connection().equals(connection));
        if (admitted) {
            unanswered.put(request, new Origin(sender, connection));
        }
        return admitted;
    }

    synchronized void answered(Object request) {
        unanswered.remove(request);
    }
}
