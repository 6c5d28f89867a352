package io.twinlog.agent.groups.promotion;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The promotion is at time 0. */
class ShortSessionsTest {
    private static final String GROUP = "payers";
    private static final int KAFKAS_INTERVAL_MS = 5000;

    private long nowMs;
    private final ShortSessions sessions = new ShortSessions(() -> nowMs);

    @ParameterizedTest
    @ValueSource(ints = {0, 700, 1500, 3400})
    void aReplacementHearsOfItsPartitionsWithinTenSeconds(int joinsMs) {
        long deadlineMs = join(joinsMs);
        while (nowMs <= deadlineMs) {
            nowMs += sessions.intervalMs(GROUP, KAFKAS_INTERVAL_MS);
        }
        assertThat(nowMs).isLessThan(10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 30_000})
    void aLivingMemberHasTimeForItsNextHeartbeat(int joinsMs) {
        assertThat(join(joinsMs)).isGreaterThan(joinsMs + KAFKAS_INTERVAL_MS);
    }

    @Test
    void furtherNewcomersDoNotProlongIt() {
        assertThat(join(0)).isEqualTo(join(6000));
    }

    @Test
    void onlyThatGroupBeatsQuicklyAndOnlyMeanwhile() {
        long deadlineMs = join(0);
        assertThat(sessions.intervalMs("other", KAFKAS_INTERVAL_MS)).isEqualTo(KAFKAS_INTERVAL_MS);
        nowMs = deadlineMs + 1000;
        assertThat(sessions.intervalMs(GROUP, KAFKAS_INTERVAL_MS)).isEqualTo(KAFKAS_INTERVAL_MS);
    }

    private long join(long atMs) {
        nowMs = atMs;
        return atMs + sessions.leftMs(GROUP, atMs);
    }
}
