package io.twinlog.core.status;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Counts one link's degraded periods from its changes of state, so that one between two scrapes is not missed. */
public final class DegradedTime {
    public static final String NOW = "degraded_ms";
    public static final String TOTAL = "degraded_total_ms";
    public static final String PERIODS = "degraded_periods";

    private final LongSupplier nanos;
    private @Nullable Long sinceNanos;
    private long endedNanos;
    private long periods;

    public DegradedTime(LongSupplier nanos) {
        this.nanos = nanos;
    }

    public synchronized void see(Link link) {
        Protection.Stage stage = link.state().protection().stage();
        boolean degraded =
                link.spec().synchronous() && stage != Protection.Stage.HOLDING && stage != Protection.Stage.LEVEL;
        if (degraded && sinceNanos == null) {
            sinceNanos = nanos.getAsLong();
            periods++;
        } else if (!degraded) {
            endedNanos += lastedNanos();
            sinceNanos = null;
        }
    }

    public synchronized Map<String, Long> figures() {
        long lasted = lastedNanos();
        return Map.of(NOW, lasted / 1_000_000, TOTAL, (endedNanos + lasted) / 1_000_000, PERIODS, periods);
    }

    private long lastedNanos() {
        return sinceNanos == null ? 0 : nanos.getAsLong() - sinceNanos;
    }
}
