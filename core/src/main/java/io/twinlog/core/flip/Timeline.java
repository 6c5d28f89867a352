package io.twinlog.core.flip;

import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a driver remembers of one flip from state to state. A driver that takes over half-way starts afresh. */
final class Timeline {
    /** The time in which no phase ran: storing states, and crossing the line. */
    private static final String BETWEEN = "between";

    private static final Logger LOG = LoggerFactory.getLogger(Driver.class);

    @Nullable
    RejoinProgress rejoin;

    private final Loop loop;
    private final @Nullable UUID orderId;
    private final long startNanos;
    private final Map<String, Long> phaseMs = new LinkedHashMap<>();
    private final Map<String, Long> running = new LinkedHashMap<>();
    private final Map<String, Long> reachedMs = new LinkedHashMap<>();
    private long lastEndNanos;
    private long betweenNanos;
    private @Nullable Long handoverNanos;

    Timeline(Loop loop, @Nullable Order order) {
        this.loop = loop;
        orderId = order == null ? null : order.id();
        startNanos = loop.nanos();
        lastEndNanos = startNanos;
        if (order != null) {
            phaseMs.putAll(order.phaseMs());
        }
    }

    boolean isFor(@Nullable Order order) {
        return order != null && order.id().equals(orderId);
    }

    /** Takes in the phases that the other cluster timed while this one waited. */
    void learn(Order order) {
        order.phaseMs().forEach((phase, ms) -> {
            if (phaseMs.putIfAbsent(phase, ms) == null) {
                betweenNanos -= ms * 1_000_000;
            }
        });
    }

    /** What is left of a limit that began when this driver first saw the flip. */
    Duration left(Duration limit) {
        return Duration.ofNanos(Math.max(0, limit.toNanos() - (loop.nanos() - startNanos)));
    }

    /** Comes before each attempt to store the handover. The first counts, since any may be the one that worked. */
    void handingOver() {
        handoverNanos = handoverNanos == null ? (Long) loop.nanos() : handoverNanos;
    }

    /** Null unless this driver handed over. */
    @Nullable
    Long sinceHandoverMs() {
        return handoverNanos == null ? null : (loop.nanos() - handoverNanos) / 1_000_000;
    }

    /** Phases may overlap. The work is begun here, since its first part may take time on this very thread. */
    <R> CompletableFuture<R> time(String phase, Supplier<CompletableFuture<R>> work) {
        long begun = loop.nanos();
        betweenNanos += running.isEmpty() ? begun - lastEndNanos : 0;
        running.put(phase, begun);
        return work.get().thenApply(result -> {
            if (running.remove(phase, begun)) {
                ended(phase, begun);
            }
            return result;
        });
    }

    /** For a change of state in the middle of a phase: the next job begins it again, and its times add up. */
    void interrupt() {
        running.forEach(this::ended);
        running.clear();
    }

    /** Ends a phase that has run since the one before it. */
    void lap(String phase) {
        ended(phase, lastEndNanos);
    }

    /** Notes for the log that a step has ended. */
    void reached(String step) {
        reachedMs.remove(step);
        reachedMs.put(step, (loop.nanos() - startNanos) / 1_000_000);
    }

    /** One line with the time at which each step ended, since this driver first saw the flip. */
    void log(Link link) {
        LOG.info("Flip times: link={} generation={} reachedMs={}", link.name(), link.generation(), reachedMs);
    }

    private void ended(String phase, long begun) {
        reached(phase);
        lastEndNanos = loop.nanos();
        phaseMs.merge(phase, (lastEndNanos - begun) / 1_000_000, Long::sum);
    }

    Map<String, Long> phaseMs() {
        return new LinkedHashMap<>(phaseMs);
    }

    /** The phases, and the rest of the time up to the end of the last. */
    Map<String, Long> whole() {
        Map<String, Long> all = phaseMs();
        all.put(BETWEEN, Math.max(0, betweenNanos / 1_000_000));
        return all;
    }
}
