package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class CleaningHoldTest {
    private final CleaningHold hold = new CleaningHold(Duration.ofNanos(100));

    @Test
    void itCountsFromTheLastRequestAndEndsBeforeTheWritersWait() {
        assertThat(hold.hasLapsed(0)).isTrue();
        hold.begin(0);
        hold.renew(50, 80);
        assertThat(hold.hasLapsed(130)).isFalse();
        assertThat(hold.hasLapsed(145)).isTrue();
    }

    @Test
    void onlyAnAlignmentEndsALapse() {
        hold.begin(0);
        hold.renew(200, 201);
        assertThat(hold.hasLapsed(202)).isTrue();
        hold.begin(203);
        assertThat(hold.hasLapsed(204)).isFalse();
    }
}
