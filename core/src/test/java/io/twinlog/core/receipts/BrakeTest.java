package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/**
 * Simulates a broker before a switchover. Each of its producers writes a unit as soon as it has its last answer, which takes
 * 10 ms, and has rested. Together they offer 1,000 a second. Times are in ms.
 */
class BrakeTest {
    private static final int ANSWER_MS = 10;

    private final Brake brake = new Brake(0);
    private final long[] nextWrite = new long[10];
    private long now;
    private long end;

    private long nanos() {
        return TimeUnit.MILLISECONDS.toNanos(now);
    }

    private void produce() {
        now++;
        for (int i = 0; i < nextWrite.length; i++) {
            if (nextWrite[i] <= now) {
                end++;
                nextWrite[i] = now + ANSWER_MS + brake.wrote(1000, nanos()).toMillis();
            }
        }
    }

    private long writtenIn(long millis) {
        long before = end;
        for (long i = 0; i < millis; i++) {
            produce();
        }
        return end - before;
    }

    @Test
    void aProducerGainsNothingByGatheringTwoSecondsInEachRequest() {
        writtenIn(20_000);
        brake.applyFor(Duration.ofSeconds(60), nanos());
        int requests = 0;
        for (; now < 79_000; requests++) {
            now += ANSWER_MS + brake.wrote(2_000_000, nanos()).toMillis();
        }
        assertThat(requests).isBetween(15, 16);
    }

    @Test
    void theBrakeHalvesTheRateHoweverOftenItIsAppliedAndThenLetsGo() {
        writtenIn(20_000);
        for (int i = 0; i < 3; i++) {
            brake.applyFor(Duration.ofSeconds(10), nanos());
            assertThat(writtenIn(10_000)).isBetween(4950L, 5100L);
        }
        assertThat(writtenIn(10_000)).isGreaterThan(9900L);
    }
}
