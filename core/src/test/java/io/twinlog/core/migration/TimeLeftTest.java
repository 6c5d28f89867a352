package io.twinlog.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimeLeftTest {
    private static final long SECOND = 1_000_000_000;

    private final TimeLeft left = new TimeLeft();

    @Test
    void itGoesByHowFastTheLagShrinks() {
        assertThat(left.after(10_000, 10_000, 0)).isNull();
        assertThat(left.after(9_000, 11_000, 2 * SECOND)).isEqualTo(18_000);
    }

    @Test
    void aLagThatGrowsHasNoEnd() {
        left.after(10_000, 10_000, 0);
        assertThat(left.after(11_000, 12_000, 2 * SECOND)).isNull();
    }

    @Test
    void recordsOnTheirWayAreNoBacklog() {
        left.after(100, 10_000, 0);
        assertThat(left.after(150, 12_000, 2 * SECOND)).isZero();
    }
}
