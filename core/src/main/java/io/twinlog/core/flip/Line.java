package io.twinlog.core.flip;

import io.twinlog.core.report.SyncHealth;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** When one party last answered. */
final class Line {
    /** After this long without an answer, a party counts as silent. */
    static final Duration RECENT = Duration.ofSeconds(3);

    private final LongSupplier nanos;
    private final long beganNanos;
    private @Nullable Long heardNanos;
    private @Nullable String lastError;

    Line(LongSupplier nanos) {
        this.nanos = nanos;
        beganNanos = nanos.getAsLong();
    }

    boolean answers() {
        return answeredWithin(RECENT);
    }

    boolean answeredWithin(Duration time) {
        return heardNanos != null && nanos.getAsLong() - heardNanos < time.toNanos();
    }

    /** Whether it was asked in vain, and has not answered for a while. */
    boolean fails() {
        return lastError != null && !answers();
    }

    boolean answeredLast() {
        return lastError == null && answers();
    }

    long silentMs() {
        return (nanos.getAsLong() - Objects.requireNonNullElse(heardNanos, beganNanos)) / 1_000_000;
    }

    String error() {
        return Objects.requireNonNullElse(lastError, "no answer yet");
    }

    SyncHealth health(String kind) {
        Long ageMs = heardNanos == null ? null : (nanos.getAsLong() - heardNanos) / 1_000_000;
        return new SyncHealth(kind, ageMs, lastError);
    }

    <R> CompletableFuture<R> watch(CompletableFuture<R> call) {
        return call.whenComplete((answer, failure) -> {
            if (failure == null) {
                heardNanos = nanos.getAsLong();
            }
            lastError = failure == null ? null : Words.cause(failure);
        });
    }
}
