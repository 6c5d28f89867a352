package io.twinlog.core.receipts;

import static io.twinlog.core.receipts.Lateness.NO_RECEIPT;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

/** A log gets one record a millisecond, so its end is also the time. */
class LatenessTest {
    private static final long NEVER = -1;

    private Lateness lateness = new Lateness(false, 0);
    private Duration patience = Duration.ofSeconds(1);
    private boolean degraded;
    private long now;

    /** How many milliseconds pass until the condition holds. */
    private long until(BooleanSupplier condition, LongUnaryOperator receiptAt) {
        for (long start = now; now < start + 60_000; ) {
            now += 25;
            look(now, receiptAt.applyAsLong(now));
            if (condition.getAsBoolean()) {
                return now - start;
            }
        }
        return NEVER;
    }

    private void look(long awaited, long receipt) {
        lateness.observe(awaited, receipt, degraded, patience, TimeUnit.MILLISECONDS.toNanos(now));
    }

    private static LongUnaryOperator lagging(long millis) {
        return time -> Math.max(0, time - millis);
    }

    @Test
    void aReceiptThatStandsStillIsOverdueAfterThePatience() {
        assertThat(until(lateness::lagsBehind, lagging(100))).isEqualTo(NEVER);
        long last = now - 100;
        assertThat(until(lateness::isOverdue, time -> last)).isBetween(1000L, 1050L);
    }

    @Test
    void aReceiptThatCrawlsIsNeverOverdue() {
        assertThat(until(lateness::isOverdue, time -> time / 100)).isEqualTo(NEVER);
    }

    @Test
    void aCopyThatIsStuckBesideOthersIsOverdueAfterFourTimesALongPatience() {
        patience = Duration.ofSeconds(5);
        assertThat(until(lateness::isOverdue, stillBesideOthers(false))).isBetween(20_000L, 20_100L);
    }

    @Test
    void aCopyThatWaitsForAFullLineIsNotStuck() {
        assertThat(until(lateness::isOverdue, stillBesideOthers(true))).isEqualTo(NEVER);
        assertThat(until(lateness::isOverdue, stillBesideOthers(false))).isBetween(10_000L, 10_100L);
    }

    @Test
    void aLargeBacklogLagsHoweverYoungItIs() {
        lateness.measured(false);
        look(1_000_000, 1);

        assertThat(lateness.lagsBehind()).isTrue();
    }

    private LongUnaryOperator stillBesideOthers(boolean queued) {
        return time -> {
            lateness.othersMoved(TimeUnit.MILLISECONDS.toNanos(time));
            if (queued) {
                lateness.waitsForLine(TimeUnit.MILLISECONDS.toNanos(time));
            }
            return 0;
        };
    }

    @Test
    void aLongerPatienceBearsALongerLag() {
        patience = Duration.ofSeconds(10);
        assertThat(until(lateness::isOverdue, time -> time / 2)).isEqualTo(NEVER);
    }

    @Test
    void aLogForWhichNothingWaitsIsNeverLate() {
        for (; now < 60_000; now += 250) {
            look(0, NO_RECEIPT);
        }
        assertThat(lateness.lagsBehind()).isFalse();
        look(1, NO_RECEIPT);
        assertThat(lateness.isOverdue()).isFalse();
    }

    @Test
    void aNewPartitionsTimeBeginsOnceTheStandbyMayHaveMadeItsLogs() {
        lateness = new Lateness(true, 0);
        lateness.standbyMakesLogs(TimeUnit.SECONDS.toNanos(20));
        assertThat(until(lateness::isOverdue, time -> time < 15_000 ? NO_RECEIPT : 0))
                .isEqualTo(30_000);
    }

    @Test
    void aPartitionThatHasCrossedBeforeGetsNoTimeForNewLogs() {
        lateness = new Lateness(true, 0);
        lateness.standbyMakesLogs(0);
        assertThat(until(lateness::isOverdue, time -> 1)).isBetween(1000L, 1100L);
    }

    @Test
    void aNewLeaderHasThreeSecondsAndANewPartitionTen() {
        assertThat(until(lateness::isOverdue, time -> NO_RECEIPT)).isEqualTo(3000);
        now = 0;
        lateness = new Lateness(true, 0);
        assertThat(until(lateness::isOverdue, time -> NO_RECEIPT)).isEqualTo(10_000);
    }

    @Test
    void theTimeForAFirstReceiptBeginsWhenTheLogOpens() {
        for (; now < 60_000; now += 250) {
            lateness.closed(TimeUnit.MILLISECONDS.toNanos(now));
            look(0, NO_RECEIPT);
        }

        assertThat(until(lateness::isOverdue, time -> NO_RECEIPT)).isEqualTo(9750);
    }

    @Test
    void aNewLeaderOfTheCopyHasThreeSecondsButOneAfterAnotherHaveTen() {
        look(0, 0);
        lateness.copyHandedOver(0);
        assertThat(until(lateness::isOverdue, time -> 0)).isEqualTo(3000);
        for (int more = 0; more < 2; more++) {
            lateness.copyHandedOver(TimeUnit.MILLISECONDS.toNanos(now));
            assertThat(until(lateness::isOverdue, time -> 0)).isEqualTo(3000);
        }
        lateness.copyHandedOver(TimeUnit.MILLISECONDS.toNanos(now));
        assertThat(until(lateness::isOverdue, time -> 0)).isBetween(1000L, 1100L);
    }

    @Test
    void theWaitForAFirstReceiptDoesNotCountAgainstTheNext() {
        lateness = new Lateness(true, 0);
        assertThat(until(lateness::isOverdue, time -> time < 9000 ? NO_RECEIPT : time < 9200 ? 0 : time))
                .isEqualTo(NEVER);
    }

    @Test
    void whileDegradedALogThatIsNotLateWaitsUnderAQuarterOfASecond() {
        degraded = true;
        look(0, 0);
        assertThat(until(
                        () -> now > 250 && (lateness.passable() < now - 250 || lateness.passable() > now - 100),
                        lagging(400)))
                .isEqualTo(NEVER);
    }

    @Test
    void aLateLogIsLetGoUntilItHasKeptUpForTwoSeconds() {
        until(lateness::isOverdue, time -> 0);
        degraded = true;
        assertThat(lateness.passable()).isEqualTo(Long.MAX_VALUE);
        assertThat(until(() -> !lateness.lagsBehind(), lagging(1200)))
                .as("a lag of over a quarter of the longest wait")
                .isEqualTo(NEVER);
        assertThat(until(() -> !lateness.lagsBehind(), time -> time / 800 * 800))
                .as("stalls near the limit")
                .isEqualTo(NEVER);
        assertThat(lateness.isOverdue()).isFalse();
        long last = now / 800 * 800;
        until(lateness::isOverdue, time -> last);
        assertThat(until(() -> !lateness.lagsBehind(), lagging(100))).isBetween(1950L, 2050L);
        assertThat(lateness.passable()).isLessThan(now);
    }

    @Test
    void aLateLogReturnsAtASteadyLagBelowThePatience() {
        until(lateness::isOverdue, time -> 0);
        degraded = true;
        assertThat(until(() -> !lateness.lagsBehind(), lagging(800))).isBetween(1950L, 2050L);
    }

    @Test
    void aNewLeaderOfALateCopyNeedOnlyCatchUp() {
        until(lateness::isOverdue, time -> 0);
        degraded = true;
        lateness.copyTakenOver();
        assertThat(until(() -> !lateness.lagsBehind(), time -> time / 100)).isEqualTo(NEVER);
        assertThat(until(() -> !lateness.lagsBehind(), lagging(100))).isEqualTo(25);

        long last = now - 100;
        until(lateness::isOverdue, time -> last);
        assertThat(until(() -> !lateness.lagsBehind(), lagging(100)))
                .as("its own lateness")
                .isBetween(1950L, 2050L);
    }

    @Test
    void aFirstCopyIsLetGoFromItsStart() {
        degraded = true;
        assertThat(until(
                        () -> !lateness.lagsBehind() || lateness.passable() < Long.MAX_VALUE,
                        time -> time < 500 ? NO_RECEIPT : time / 100))
                .isEqualTo(NEVER);
    }
}
