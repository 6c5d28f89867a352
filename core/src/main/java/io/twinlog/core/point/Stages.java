package io.twinlog.core.point;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/** Times steps that follow each other. */
final class Stages {
    private final LongSupplier nanos;
    private final Map<String, Long> millis = new LinkedHashMap<>();
    private long lastNanos;

    Stages(LongSupplier nanos) {
        this.nanos = nanos;
        this.lastNanos = nanos.getAsLong();
    }

    <T> CompletableFuture<T> time(String stage, CompletableFuture<T> step) {
        return step.thenApply(result -> {
            ended(stage);
            return result;
        });
    }

    synchronized void ended(String stage) {
        long now = nanos.getAsLong();
        millis.merge(stage, TimeUnit.NANOSECONDS.toMillis(now - lastNanos), Long::sum);
        lastNanos = now;
    }

    synchronized Map<String, Long> millis() {
        return new LinkedHashMap<>(millis);
    }
}
