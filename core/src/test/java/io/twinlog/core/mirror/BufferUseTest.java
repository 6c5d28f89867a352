package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class BufferUseTest {
    private static final long MS = 1_000_000;

    @Test
    void theNeedIsTwiceARoundTripsBytesOfTheLastTenSeconds() {
        BufferUse use = new BufferUse(60 * MS, 0);
        for (long ms = 20; ms < 10_000; ms += 20) {
            assertThat(use.answered(840_000, ms * MS)).isZero();
        }
        assertThat(use.answered(840_000, 10_000 * MS)).isEqualTo(5_040_000);
        assertThat(use.answered(0, 19_000 * MS)).isEqualTo(5_040_000);
        assertThat(use.answered(0, 20_000 * MS)).isZero();
    }
}
