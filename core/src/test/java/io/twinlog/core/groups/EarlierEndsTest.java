package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class EarlierEndsTest {
    private final EarlierEnds<Long> ends = new EarlierEnds<>();

    @Test
    void givesTheLastEndsFromBeforeAllHadCrossed() {
        for (long now = 0; now <= 100; now += 10) {
            ends.add(now, now, now - 25);
        }
        assertThat(ends.get()).isEqualTo(70);
    }

    @Test
    void aLongStallKeepsItsFirstEndsAndNeverGivesLaterOnes() {
        long stall = 100L * EarlierEnds.MAX_SAMPLES;
        for (long now = 0; now < stall; now++) {
            ends.add(now, now, Math.min(now, 5));
        }
        assertThat(ends.get()).isEqualTo(5);
        ends.add(stall, stall, stall - 3);
        assertThat(ends.get()).isBetween(6L, stall - 3);
    }

    @Test
    void alsoGivesEndsFromFiveMinutesEarlierHoweverLongTheLossLasts() {
        long second = 1_000_000_000L;
        for (long now = 0; now < 5000; now++) {
            long crossed = Math.min(now, 1000);
            ends.add(now, now * second, crossed * second);
            if (now < 300) {
                assertThat(ends.getLongBefore()).isNull();
            } else {
                assertThat(ends.getLongBefore()).isBetween(crossed - 330, crossed - 300);
            }
        }
    }

    @Test
    void endsThatWereFirstTakenWithinALossAreTooLate() {
        ends.add(1L, 10, null);
        assertThat(ends.areEarlyEnough()).isFalse();
        ends.add(2L, 20, 5L);
        assertThat(ends.areEarlyEnough()).isFalse();
        ends.add(3L, 30, 15L);
        assertThat(ends.areEarlyEnough()).isTrue();
    }

    @Test
    void keepsOnlyTheLatestWhileNothingIsKnownToHaveCrossed() {
        ends.add(1L, 1, null);
        ends.add(2L, 2, null);
        assertThat(ends.get()).isEqualTo(2);
    }
}
