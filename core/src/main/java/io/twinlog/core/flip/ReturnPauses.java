package io.twinlog.core.flip;

import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** How long a degraded writer waits before it tries to hold its answers again. Each try that fails stalls its clients. */
final class ReturnPauses {
    private static final Duration FIRST = Duration.ofSeconds(1);
    private static final Duration LONGEST = Duration.ofSeconds(32);
    /** A try that ends sooner has failed. */
    private static final Duration LASTING = Duration.ofSeconds(15);

    private final LongSupplier nanos;
    private Duration pause = Duration.ZERO;
    private @Nullable Long triedNanos;
    private long degradedNanos;

    ReturnPauses(LongSupplier nanos) {
        this.nanos = nanos;
        degradedNanos = nanos.getAsLong();
    }

    void trying() {
        if (triedNanos == null) {
            triedNanos = nanos.getAsLong();
        }
    }

    /** For a link that is degraded. */
    Duration left() {
        long now = nanos.getAsLong();
        if (triedNanos != null) {
            Duration doubled = pause.isZero() ? FIRST : Collections.min(List.of(pause.multipliedBy(2), LONGEST));
            pause = now - triedNanos < LASTING.toNanos() ? doubled : Duration.ZERO;
            triedNanos = null;
            degradedNanos = now;
        }
        return Duration.ofNanos(Math.max(0, pause.toNanos() - (now - degradedNanos)));
    }
}
