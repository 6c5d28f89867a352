package io.twinlog;

import org.junit.jupiter.api.Test;

/** {@link DrillIT}'s drill with faults, on a default link. A class of its own, so that the two run side by side. */
class SynchronousDrillIT {
    @Test
    void everyPromiseHolds() {
        DrillIT.run("chaos-short", "sync", "failover_isolated_s");
    }
}
