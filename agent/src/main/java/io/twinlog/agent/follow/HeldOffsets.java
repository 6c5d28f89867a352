package io.twinlog.agent.follow;

import io.twinlog.agent.broker.Clients;
import io.twinlog.core.call.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.requests.TxnOffsetCommitRequest;
import org.apache.kafka.network.Request;

/**
 * Hangs up on a librdkafka producer whose offsets are unanswered when the lease ends, so that it repeats them. A second
 * later its brokers leave its list, at which it would abort instead. A write that fails just after that is queued again and
 * never sent, and the abort waits for it to time out.
 */
final class HeldOffsets {
    private static final Duration PAUSE = Duration.ofMillis(100);
    /** For a request that something else has hung up on. */
    private static final long KEPT_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final Map<String, Request> byConnection = new ConcurrentHashMap<>();
    private final Dismissals dismissals;
    private final Loop loop;
    private final Predicate<Request> isOutOfTouch;

    HeldOffsets(Dismissals dismissals, Loop loop, Predicate<Request> isOutOfTouch) {
        this.dismissals = dismissals;
        this.loop = loop;
        this.isOutOfTouch = isOutOfTouch;
        loop.schedule(PAUSE, this::letGo);
    }

    void served(Request request) {
        if (request.body() instanceof TxnOffsetCommitRequest && Clients.isLibrdkafka(request.context())) {
            byConnection.put(request.context().connectionId, request);
        }
    }

    void answered(Request request) {
        byConnection.remove(request.context().connectionId, request);
    }

    private void letGo() {
        loop.schedule(PAUSE, this::letGo);
        byConnection.values().removeIf(request -> System.nanoTime() - request.startTimeNanos() > KEPT_NANOS);
        byConnection.forEach((connection, request) -> {
            if (isOutOfTouch.test(request) && byConnection.remove(connection, request)) {
                dismissals.hangUp(request);
            }
        });
    }
}
