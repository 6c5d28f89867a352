package io.twinlog.core.mirror;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.MINUTES;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LanesTest {
    private static final long BEAT_NANOS = MILLISECONDS.toNanos(20);

    private final Width width = new Width(0);
    private long now;

    /** Answers are late while each connection is asked for more than it carries. */
    private int run(long nanos, int bytesABeat, int carriedABeat) {
        for (long end = now + nanos; now < end; now += BEAT_NANOS) {
            int bytes = bytesABeat / width.lanes(now);
            width.answered(bytes, bytes > carriedABeat ? SECONDS.toNanos(1) : 0, false);
        }
        return width.lanes(now);
    }

    @Test
    void connectionsAreAddedUntilTheyCarryTheRateAndGoWhenItFalls() {
        assertThat(run(SECONDS.toNanos(30), 900_000, 1_000_000)).isEqualTo(1);
        assertThat(run(SECONDS.toNanos(30), 3_000_000, 1_000_000)).isEqualTo(4);
        assertThat(run(SECONDS.toNanos(30), 900_000_000, 1_000_000)).isEqualTo(Width.MOST);
        assertThat(run(MINUTES.toNanos(30), 900_000, 1_000_000)).isEqualTo(1);
    }

    @Test
    void aShortBurstOrLateSmallAnswersAddNone() {
        assertThat(run(MILLISECONDS.toNanos(400), 3_000_000, 1_000_000)).isEqualTo(1);
        assertThat(run(SECONDS.toNanos(30), 900_000, 1_000_000)).isEqualTo(1);
        assertThat(run(SECONDS.toNanos(30), 10_000, 0)).isEqualTo(1);
    }

    @Test
    void aBusyBrokerAddsNoneButAnswersThatStayFullDo() {
        for (; now < SECONDS.toNanos(30); now += BEAT_NANOS) {
            width.answered(200_000, MILLISECONDS.toNanos(100), false);
            assertThat(width.lanes(now)).isEqualTo(1);
        }
        for (; width.lanes(now) == 1 && now < SECONDS.toNanos(33); now += BEAT_NANOS) {
            width.answered(2_000_000, 0, true);
        }
        assertThat(width.lanes(now)).isEqualTo(2);
    }

    @Test
    void aSilentConnectionIsReplacedSoonUnlessThatDoesNotHelp() {
        LaneSilence silence = new LaneSilence(0);
        for (int stall = 0; stall < 10; stall++) {
            now += SECONDS.toNanos(2);
            assertThat(silence.bearableNanos(now)).isEqualTo(MILLISECONDS.toNanos(300));
            silence.replaced(now);
        }
        int inVain = 0;
        for (; silence.bearableNanos(now) < SECONDS.toNanos(2) && inVain < 100; inVain++) {
            now += silence.bearableNanos(now);
            silence.replaced(now);
        }
        assertThat(inVain)
                .as("on a line that gives each connection a turn in 2 s")
                .isEqualTo(3);
        assertThat(silence.bearableNanos(now + MINUTES.toNanos(1))).isEqualTo(MILLISECONDS.toNanos(300));
    }

    @Test
    void aPartitionThatLagsWheneverItIsBackStaysAwayEverLonger() {
        Detour detour = new Detour();
        assertThat(detour.isAway(false, now)).isFalse();
        int returns = 0;
        for (boolean away = false; now < MINUTES.toNanos(5); now += BEAT_NANOS) {
            returns += away ? 0 : 1;
            away = detour.isAway(!away, now);
        }
        assertThat(returns).isBetween(5, 15);

        now += MINUTES.toNanos(5);
        assertThat(detour.isAway(true, now)).isTrue();
        assertThat(detour.isAway(false, now + SECONDS.toNanos(1))).isFalse();
    }

    @Test
    void aPartitionThatIsKnownToBeHotStaysAwayUntilItsFirstAnswersCanHaveCome() {
        Detour detour = new Detour();
        detour.begin(0);

        assertThat(detour.isAway(false, SECONDS.toNanos(5))).isTrue();
        assertThat(detour.isAway(false, SECONDS.toNanos(11))).isFalse();
    }

    @Test
    void aCopyThatSeemsLevelStaysAwayUntilItsAnswersNoLongerQueue() {
        Detour detour = new Detour();
        detour.isAway(true, 0);

        detour.answered(SECONDS.toNanos(2), SECONDS.toNanos(1));
        assertThat(detour.isAway(false, SECONDS.toNanos(1))).isTrue();

        detour.answered(0, SECONDS.toNanos(2));
        assertThat(detour.isAway(false, SECONDS.toNanos(2))).isFalse();
    }
}
