package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Requests;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.apache.kafka.network.Request;

/**
 * Keeps requests unanswered while a flip is under way. A client that is refused backs off, for up to a second, and asks
 * for metadata each time; one that is kept waiting asks once, and moves the moment that there is somewhere to go.
 */
final class WaitingRoom {
    /** Below the request timeout that the manual gives for leaving a silent region. */
    private static final long MAX_WAIT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final Duration TICK = Duration.ofMillis(10);
    /** Kafka reads one request of a connection at a time, so this is a number of connections. */
    private static final int MAX_WAITING = 100_000;

    private final Requests requests;
    private final Loop loop;
    private final Semaphore seats = new Semaphore(MAX_WAITING);
    private final List<Waiting> waiting = new ArrayList<>();

    private record Waiting(Request request, BooleanSupplier over) {}

    WaitingRoom(Requests requests, Loop loop) {
        this.requests = requests;
        this.loop = loop;
    }

    /** Takes a request, to be handled anew when the wait is over. False if it has waited long enough. */
    boolean keep(Request request, BooleanSupplier over) {
        if (isOverdue(request) || !seats.tryAcquire()) {
            return false;
        }
        loop.execute(() -> {
            if (waiting.isEmpty()) {
                loop.schedule(TICK, this::release);
            }
            waiting.add(new Waiting(request, over));
        });
        return true;
    }

    private void release() {
        try {
            waiting.removeIf(this::resumed);
        } finally {
            if (!waiting.isEmpty()) {
                loop.schedule(TICK, this::release);
            }
        }
    }

    private boolean resumed(Waiting one) {
        if (!isOverdue(one.request()) && !one.over().getAsBoolean()) {
            return false;
        }
        seats.release();
        requests.resume(one.request());
        return true;
    }

    private static boolean isOverdue(Request request) {
        return System.nanoTime() - request.startTimeNanos() > MAX_WAIT_NANOS;
    }
}
