package io.twinlog.agent.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.controller.ControllerCalls.ClockReading;
import io.twinlog.agent.controller.ControllerCalls.LeaseLeft;
import io.twinlog.agent.controller.ControllerCalls.PassLeases;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PassLeasesTest {
    private static final UUID BOOT = UUID.randomUUID();
    private static final LeaseLeft LEASE = new LeaseLeft(UUID.randomUUID(), 1, 4);

    private static long left(ClockReading since, long arrivedNanos) {
        return new PassLeases(since, List.of(LEASE), Set.of()).leftNanos(LEASE, new ClockReading(BOOT, arrivedNanos));
    }

    @Test
    void aLeaseCountsFromTheEarlierReading() {
        assertThat(left(new ClockReading(BOOT, 0), 1_000_000)).isEqualTo(3_000_000);
        assertThat(left(new ClockReading(BOOT, 0), 5_000_000)).isNegative();
    }

    @Test
    void theFirstCallToAControllerPassesNothing() {
        assertThat(left(null, 0)).isZero();
        assertThat(left(new ClockReading(UUID.randomUUID(), 0), 0)).isZero();
    }
}
