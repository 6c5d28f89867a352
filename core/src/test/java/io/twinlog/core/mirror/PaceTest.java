package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PaceTest {
    private static final long MS = 1_000_000;

    private final Pace pace = new Pace(20 * MS);
    private int session = 200;

    @Test
    void lightTrafficIsAskedForMoreOftenAndStillFillsTheRoundTrip() {
        answer(3, 1_000, false);
        assertThat(pace.dueAfter(41 * MS)).isEqualTo(45 * MS);
        assertThat(pace.inFlight(60 * MS)).isEqualTo(13);
    }

    @Test
    void manyPartitionsOrManyBytesWaitForTheWholeInterval() {
        answer(120, 1_000, false);
        assertThat(pace.dueAfter(41 * MS)).isEqualTo(60 * MS);
        answer(1, 2 << 20, false);
        assertThat(pace.dueAfter(41 * MS)).isEqualTo(60 * MS);
        assertThat(pace.inFlight(300 * MS)).isEqualTo(16);
    }

    @Test
    void soDoesALargeSessionSinceEachRequestWalksIt() {
        session = 3_000;
        answer(1, 1_000, false);
        assertThat(pace.requests()).isEqualTo(1);
    }

    @Test
    void aBacklogNeverWaitsAndHasFewLargeRequests() {
        answer(1, 1_000, true);
        assertThat(pace.dueAfter(41 * MS)).isEqualTo(41 * MS);
        assertThat(pace.requests()).isEqualTo(1);
        assertThat(pace.inFlight(300 * MS)).isEqualTo(8);
    }

    private void answer(int partitions, int bytes, boolean leftBehind) {
        for (int i = 0; i < 100; i++) {
            pace.answered(session, partitions, bytes, leftBehind);
        }
    }

    @Test
    void aWriterThatAnswersLateIsAskedAtTheSlowestPaceForAWhile() {
        Pace light = new Pace(20_000_000);
        for (int i = 0; i < 100; i++) {
            light.answered(1, 1, 100, false);
            // After a pause, the first answer has waited for its records.
            light.delayed(i % 4 == 0 ? 500_000_000 : 0);
        }
        assertThat(light.requests()).isEqualTo(4);

        for (int i = 0; i < 10; i++) {
            light.delayed(500_000_000);
        }
        assertThat(light.requests()).isEqualTo(1);
        assertThat(light.inFlight(200_000_000)).isEqualTo(11);

        for (int i = 0; i < Pace.SLOWED_ANSWERS; i++) {
            light.delayed(0);
        }
        assertThat(light.requests()).isEqualTo(4);
    }
}
