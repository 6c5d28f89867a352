package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class LagClockTest {
    @Test
    void followsACopyThatFallsBehindSteadily() {
        LagClock clock = new LagClock(0, 0);

        for (long now = 1; now <= 1000; now++) {
            clock.heard(8 * now, 10 * now, now);

            assertThat(clock.lagNanos(8 * now, now)).isCloseTo(now / 5, within(2L));
        }
    }

    @Test
    void idleTimeIsNoLagButAStallIs() {
        LagClock clock = new LagClock(5, 0);
        clock.heard(5, 5, 10);
        assertThat(clock.lagNanos(5, 900)).isZero();

        clock.heard(6, 100, 1000);

        assertThat(clock.lagNanos(6, 1300)).isEqualTo(300);
    }
}
