package io.twinlog.core.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Simulates a broker of a degraded link. Each of its producers writes a unit as soon as it has its last answer, which takes
 * 10 ms, and has rested. Together they offer 1,000 a second. Times are in ms.
 */
class OverloadTest {
    private static final int ANSWER_MS = 10;
    private static final long NEVER = -1;

    private final Brake brake = new Brake(0);
    private final Overload<String> overload = new Overload<>(0);
    private final long[] nextWrite = new long[10];
    private boolean mayBrake = true;
    private Overload.Position otherLog = new Overload.Position(0, 0, false);
    private long now;
    private long end;
    private double receipt;
    private long slowedMs;
    private int lumpMs = 1;

    private boolean slows(Map<String, Overload.Position> logs) {
        return overload.look(logs, nanos()).verdict() == Overload.Verdict.SLOWS;
    }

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

    /** How long until the standby is level, within five minutes. */
    private long catchUp(long backlog, double copiedPerS) {
        writtenIn(20_000);
        receipt = end;
        end += backlog;
        for (long began = now; now < began + 300_000; ) {
            produce();
            receipt = Math.min(end, receipt + (now % lumpMs == 0 ? lumpMs * copiedPerS / 1000 : 0));
            slowedMs += brake.isOn(nanos()) ? 1 : 0;
            if (end - receipt < 100) {
                return now - began;
            }
            if (now % Overload.PERIOD.toMillis() == 0) {
                var logs = Map.of("busy", new Overload.Position(end, (long) receipt, true), "other", otherLog);
                boolean slows = slows(logs) && mayBrake;
                brake.applyFor(slows ? Overload.PERIOD.multipliedBy(2) : Duration.ZERO, nanos());
            }
        }
        return NEVER;
    }

    @Test
    void aStandbyThatCarriesFourFifthsIsLevelWithinAMinute() {
        assertThat(catchUp(4000, 800)).isBetween(10_000L, 60_000L);
    }

    @ParameterizedTest
    @ValueSource(ints = {1500, 3000, 4500, 6000, 7500})
    void alsoIfItsLineDeliversInLumps(int everyMs) {
        lumpMs = everyMs;
        assertThat(catchUp(8000, 800)).isBetween(10_000L, 70_000L);
    }

    @Test
    void withoutTheBrakeItNeverIs() {
        mayBrake = false;
        assertThat(catchUp(4000, 800)).isEqualTo(NEVER);
    }

    @Test
    void nobodyIsSlowedForAStandbyThatCatchesUpAlone() {
        assertThat(catchUp(30_000, 2000)).isBetween(25_000L, 35_000L);
        assertThat(slowedMs).isZero();
    }

    @Test
    void norForOneThatCarriesUnderHalf() {
        assertThat(catchUp(4000, 450)).isEqualTo(NEVER);
        assertThat(slowedMs).isZero();
    }

    @Test
    void norForOneThatIsHoursBehind() {
        assertThat(catchUp(4 * 3_600_000, 3000)).isEqualTo(NEVER);
        assertThat(slowedMs).isZero();
    }

    @Test
    void norWhileAnotherLogStandsStill() {
        otherLog = new Overload.Position(2, 1, true);
        assertThat(catchUp(4000, 800)).isEqualTo(NEVER);
        assertThat(slowedMs).isZero();
    }

    @Test
    void aTryThatFailsEndsAfterAMinuteAndIsNotRepeatedAtOnce() {
        StringBuilder looks = new StringBuilder();
        for (int i = 0; i < 33; i++) {
            now += Overload.PERIOD.toMillis();
            looks.append(slows(Map.of("busy", new Overload.Position(now + 2000, now, true))) ? 'x' : '.');
        }
        assertThat(looks).hasToString(".." + "x".repeat(15) + ".".repeat(15) + "x");
    }

    @Test
    void aTryThatIsOverHalfwayAfterItsMinuteGoesOnForASecondAtMost() {
        StringBuilder looks = new StringBuilder();
        for (int i = 0; i < 35; i++) {
            now += Overload.PERIOD.toMillis();
            long backlog = Math.max(2000, 20_000 - 800 * Math.max(0, i - 2));
            looks.append(slows(Map.of("busy", new Overload.Position(now + backlog, now, true))) ? 'x' : '.');
        }
        assertThat(looks).hasToString(".." + "x".repeat(30) + "...");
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
