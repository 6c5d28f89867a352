package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MS = 1_000_000;
    private static final long SECOND = 1_000 * MS;

    private final Pace pace = new Pace(0);
    private long now;

    /** The mean time between answers, while so many partitions get a batch each second. */
    private double pauseMs(int batchesASecond, int batchBytes) {
        int answers = 0;
        long start = now;
        for (; now < start + 10 * SECOND; answers++) {
            long next = Math.max(now + SECOND / batchesASecond, pace.dueNanos(20 * MS));
            int batches = (int) Math.round((double) (next - now) * batchesASecond / SECOND);
            now = next;
            pace.answered(batches, batches * batchBytes, false, now);
        }
        return (double) (now - start) / answers / MS;
    }

    @Test
    void aRecordAfterASilenceGoesAtOnce() {
        pauseMs(10_000, 5_000);
        now += SECOND;
        pace.answered(0, 0, false, now);
        assertThat(pace.dueNanos(20 * MS)).isLessThan(now);
        pace.answered(1, 100, false, now);
        assertThat(pace.dueNanos(20 * MS) - now).isLessThan(MS);
    }

    @Test
    void manyPartitionsOrManyBytesWaitForTheWholeInterval() {
        assertThat(pauseMs(8_000, 100)).isBetween(19.0, 20.0);
        assertThat(pauseMs(100, 1 << 20)).isBetween(19.0, 20.0);
    }

    @Test
    void noRateMakesFourHundredAnswersASecond() {
        for (int rate = 10; rate < 100_000; rate += rate / 5) {
            assertThat(pauseMs(rate, 100)).as("at %d a second", rate).isGreaterThan(2.5);
        }
    }

    @Test
    void aBacklogNeverWaits() {
        pace.answered(100, 8 << 20, true, 41 * MS);
        assertThat(pace.dueNanos(20 * MS)).isEqualTo(41 * MS);
    }
}
