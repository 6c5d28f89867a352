package io.twinlog.core.groups;

import static io.twinlog.core.groups.AskedTimes.Kind.FIXED;
import static io.twinlog.core.groups.AskedTimes.Kind.MOVING;
import static io.twinlog.core.groups.AskedTimes.Kind.UNKNOWN;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class AskedTimesTest {
    private final AskedTimes times = new AskedTimes();

    @Test
    void eachOfASeriesOfSearchesIsFixed() {
        for (long now = 0; now < 1000; now += 200) {
            assertThat(times.asked(50_000 + now, now)).isEqualTo(UNKNOWN);
            assertThat(times.asked(50_000 + now, now + 100)).isEqualTo(FIXED);
        }
    }

    @Test
    void aSearchBetweenTwoTriesOfAResetIsTakenForNeither() {
        assertThat(times.asked(50_000, 0)).isEqualTo(UNKNOWN);
        assertThat(times.asked(90_000, 10)).isEqualTo(UNKNOWN);
        assertThat(times.asked(90_000, 110)).isEqualTo(FIXED);
        assertThat(times.asked(50_120, 120)).isEqualTo(MOVING);
    }

    @Test
    void aResetThatWasDelayedIsKnownAtItsNextTry() {
        assertThat(times.asked(50_000, 9000)).isEqualTo(UNKNOWN);
        assertThat(times.asked(59_100, 9100)).isEqualTo(UNKNOWN);
        assertThat(times.asked(59_200, 9200)).isEqualTo(MOVING);
    }
}
