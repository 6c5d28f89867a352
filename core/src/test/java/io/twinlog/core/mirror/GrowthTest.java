package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class GrowthTest {
    private static final int RECORD_BYTES = 1000;
    private static final int BACKLOG = 10_000;
    private static final int ANSWER = 500;

    /** Under a limit of 1,000 records a second. */
    private static long millisToCatchUp(int recordsASecond) {
        Throttle throttle = new Throttle();
        throttle.setLimit(1000L * RECORD_BYTES, 0);
        Growth growth = new Growth(BACKLOG);
        long copied = 0;
        for (long millis = 0; millis < 60_000; millis += 10) {
            long now = TimeUnit.MILLISECONDS.toNanos(millis);
            long sourceEnd = BACKLOG + millis * recordsASecond / 1000;
            if (!throttle.isSpent(now)) {
                int records = (int) Math.min(ANSWER, sourceEnd - copied);
                copied += records;
                throttle.spend(growth.charge(records * RECORD_BYTES, records, sourceEnd), now);
            }
            if (copied == sourceEnd) {
                return millis;
            }
        }
        return Long.MAX_VALUE;
    }

    @Test
    void aBacklogShrinksAtTheLimit() {
        assertThat(millisToCatchUp(0)).isBetween(9000L, 10_500L);
    }

    @Test
    void alsoUnderMoreTrafficThanTheLimit() {
        assertThat(millisToCatchUp(1500)).isBetween(9000L, 10_500L);
    }
}
