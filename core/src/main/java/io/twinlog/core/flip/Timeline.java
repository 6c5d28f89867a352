package io.twinlog.core.flip;

import io.twinlog.core.call.Loop;
import io.twinlog.core.link.Order;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** What a driver remembers of one flip from state to state. A driver that takes over half-way starts afresh. */
final class Timeline {
    private final Loop loop;
    private final @Nullable UUID orderId;
    private final long startNanos;
    private final Map<String, Long> phaseMs = new LinkedHashMap<>();

    Timeline(Loop loop, @Nullable Order order) {
        this.loop = loop;
        orderId = order == null ? null : order.id();
        startNanos = loop.nanos();
        if (order != null) {
            phaseMs.putAll(order.phaseMs());
        }
    }

    boolean isFor(@Nullable Order order) {
        return order != null && order.id().equals(orderId);
    }

    /** What is left of a limit that began when this driver first saw the flip. */
    Duration left(Duration limit) {
        return Duration.ofNanos(Math.max(0, limit.toNanos() - (loop.nanos() - startNanos)));
    }

    <R> CompletableFuture<R> time(String phase, CompletableFuture<R> work) {
        long begun = loop.nanos();
        return work.thenApply(result -> {
            phaseMs.merge(phase, (loop.nanos() - begun) / 1_000_000, Long::sum);
            return result;
        });
    }

    Map<String, Long> phaseMs() {
        return new LinkedHashMap<>(phaseMs);
    }
}
