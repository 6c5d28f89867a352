package io.twinlog.core.migration;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CompactionRaceTest {
    private static final long HOUR_MS = 3_600_000;

    private final CompactionRace race = new CompactionRace();

    private static long minutes(double count) {
        return (long) (count * 60e9);
    }

    @Test
    void aLeaderThatDoesNotKnowHowOldItsCopyIsTrustsNoHole() {
        assertThat(race.isLost(1, 10, HOUR_MS, 0)).isTrue();
    }

    @Test
    void aHoleIsHarmlessForHalfOfTheTombstonesLife() {
        race.level(0);
        assertThat(race.isLost(2, 10, HOUR_MS, minutes(29))).isFalse();
        assertThat(race.isLost(2, 10, HOUR_MS, minutes(30))).isTrue();
    }

    @Test
    void aFirstCopyMustStayWithOneReplica() {
        race.startsFromNothing(1, 100, 0);
        assertThat(race.isLost(1, 10, HOUR_MS, minutes(29))).isFalse();
        assertThat(race.isLost(2, 10, HOUR_MS, 0)).isTrue();
    }

    @Test
    void withoutTombstonesOnlyTheHolesThatAFirstCopyFindsPassAndOnlyForAMinute() {
        race.startsFromNothing(1, 100, 0);
        assertThat(race.isLost(1, 100, 0, minutes(0.9))).isFalse();
        assertThat(race.isLost(1, 101, 0, minutes(0.9))).isTrue();
        assertThat(race.isLost(1, 100, 0, minutes(1))).isTrue();
    }
}
