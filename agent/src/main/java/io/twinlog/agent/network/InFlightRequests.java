package io.twinlog.agent.network;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered requests of one connection. Kafka still works on one at a time, but those before it may be waiting for
 * their answers. Only {@link #turnOf} is called outside the connection's network thread.
 */
final class InFlightRequests {
    /** An idempotent producer sends five. The limit bounds what any other appends while nothing is answered. */
    static final int MAX_WAITING = 64;

    private static final long OBJECTS_BYTES = 2048;

    static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

    private final Deque<Object> waiting = new ArrayDeque<>();
    private final Map<Object, CompletableFuture<Void>> turns = new IdentityHashMap<>();
    /** Whether a request was read after all that are waiting. */
    private boolean handling = true;

    private int throttles;

    /** About what a request takes of the heap. */
    static long weight(int bytes) {
        return bytes + OBJECTS_BYTES;
    }

    synchronized void received() {
        handling = true;
    }

    /** The latest request has taken effect, and only its answer is left. */
    synchronized void waits(Object request) {
        if (!waiting.contains(request)) {
            waiting.add(request);
            handling = false;
        }
    }

    /** Ends once every earlier answer has been sent. */
    synchronized CompletableFuture<Void> turnOf(Object request) {
        return waiting.isEmpty() || waiting.peek() == request
                ? NOW
                : turns.computeIfAbsent(request, behind -> new CompletableFuture<>());
    }

    /** The oldest request's answer has been sent. */
    void sent() {
        List<CompletableFuture<Void>> next;
        synchronized (this) {
            if (waiting.poll() == null) {
                handling = false;
            }
            next = due();
        }
        next.forEach(turn -> turn.complete(null));
    }

    /** Kafka must still see each answer, to finish with its request. */
    void closed() {
        List<CompletableFuture<Void>> all;
        synchronized (this) {
            waiting.clear();
            all = due();
        }
        all.forEach(turn -> turn.complete(null));
    }

    private List<CompletableFuture<Void>> due() {
        if (waiting.isEmpty()) {
            List<CompletableFuture<Void>> all = List.copyOf(turns.values());
            turns.clear();
            return all;
        }
        CompletableFuture<Void> next = turns.remove(waiting.peek());
        return next == null ? List.of() : List.of(next);
    }

    synchronized void throttleStarted() {
        throttles++;
    }

    synchronized void throttleEnded() {
        throttles--;
    }

    synchronized boolean isHandling() {
        return handling;
    }

    synchronized boolean mayRead() {
        return !handling && throttles == 0 && waiting.size() < MAX_WAITING;
    }

    synchronized boolean isIdle() {
        return mayRead() && waiting.isEmpty();
    }
}
