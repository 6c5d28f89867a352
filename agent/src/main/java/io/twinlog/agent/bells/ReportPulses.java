package io.twinlog.agent.bells;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import java.util.List;

/** From any broker to a keeper of either cluster: what its clients' telemetry has told. */
record ReportPulses(String listener, int keeper, List<Pulse> pulses) implements Call<Done> {
    /**
     * @param name a hash of the client's ID and address
     * @param producerId -1 unless its connection has carried an idempotent write
     * @param validMs for how long it can be trusted to announce its close; 0 if it may be closing now
     */
    record Pulse(long name, long producerId, int correlation, int validMs) {
        boolean closes() {
            return validMs == 0;
        }
    }
}
