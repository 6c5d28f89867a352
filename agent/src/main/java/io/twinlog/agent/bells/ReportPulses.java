package io.twinlog.agent.bells;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * From any broker to a keeper of either cluster: what its clients' telemetry has told.
 *
 * @param local whether the caller is in the keeper's cluster
 */
record ReportPulses(String listener, int keeper, boolean local, List<Pulse> pulses) implements Call<Done> {
    /**
     * @param name a hash of the client's ID and address
     * @param producerId -1 unless its connection has carried an idempotent write
     * @param closes whether it may be closing now. Otherwise it will say so when it does
     */
    record Pulse(long name, long producerId, int correlation, boolean closes) {
        /** Twice Kafka's default interval, which is also a client's pause after a push that failed. */
        static final long VALID_NANOS = TimeUnit.MINUTES.toNanos(11);
    }
}
