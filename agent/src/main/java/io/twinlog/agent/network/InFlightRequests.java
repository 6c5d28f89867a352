package io.twinlog.agent.network;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * The unanswered requests of one connection. Kafka still works on one at a time, but those before it may be waiting for
 * their answers. Only {@link #turnOf} and {@link #count} are called outside the connection's network thread.
 */
final class InFlightRequests {
    /** An idempotent producer sends five requests. The limit bounds what any other appends while nothing is answered. */
    static final long MOST_BYTES = 64 << 20;

    /** Bounds the number of requests too, since each keeps some of the heap. librdkafka sends one for each partition. */
    static final int LEAST_CHARGE_BYTES = 16 << 10;

    static final CompletableFuture<Void> NOW = CompletableFuture.completedFuture(null);

    private final Deque<Object> waiting = new ArrayDeque<>();
    private final Map<Object, Integer> charges = new IdentityHashMap<>();
    private final Map<Object, CompletableFuture<Void>> turns = new IdentityHashMap<>();
    /** Whether a request was read after all that are waiting. */
    private boolean handling = true;

    private long waitingBytes;
    private int throttles;

    synchronized void received() {
        handling = true;
    }

    /** The latest request has taken effect, and only its answer is left. */
    synchronized void waits(Object request, int bytes) {
        int charge = Math.max(bytes, LEAST_CHARGE_BYTES);
        if (charges.putIfAbsent(request, charge) == null) {
            waitingBytes += charge;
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
            Integer charge = charges.remove(waiting.poll());
            if (charge == null) {
                handling = false;
            } else {
                waitingBytes -= charge;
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

    synchronized int count() {
        return waiting.size();
    }

    synchronized boolean isHandling() {
        return handling;
    }

    synchronized boolean mayRead() {
        return !handling && throttles == 0 && waitingBytes < MOST_BYTES;
    }

    synchronized boolean isIdle() {
        return mayRead() && waiting.isEmpty();
    }
}
