package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ThrottleTest {
    private static final long MILLISECOND = 1_000_000;

    @Test
    void holdsTheRateAfterAnyIdleTime() {
        Throttle throttle = new Throttle();
        throttle.setLimit(1_000_000, 0);
        long sent = 0;

        for (long ms = 60_000; ms < 70_000; ms++) {
            if (!throttle.isSpent(ms * MILLISECOND)) {
                throttle.spend(50_000, ms * MILLISECOND);
                sent += 50_000;
            }
        }

        assertThat(sent).isBetween(10_000_000L, 10_200_000L);
    }

    @Test
    void aNewLimitForgivesTheOldDebt() {
        Throttle throttle = new Throttle();
        throttle.setLimit(1, 0);
        throttle.spend(1_000_000, 0);
        assertThat(throttle.isSpent(MILLISECOND)).isTrue();

        throttle.setLimit(0, MILLISECOND);

        assertThat(throttle.isSpent(MILLISECOND)).isFalse();
    }
}
