package io.twinlog.agent.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.GroupMark.Failover;
import org.junit.jupiter.api.Test;

class StaleDeletionsTest {
    private static final long WINDOW_MS = Failover.RECENT.toMillis();

    @Test
    void theWindowRunsFromTheFailoverHoweverLateABrokerLearnsOfIt() {
        GroupMark mark = new GroupMark(true, 3, new Failover(3, 1000));

        assertThat(StaleDeletions.mayBeRecent(mark, 3, 1000 + WINDOW_MS - 1)).isTrue();
        assertThat(StaleDeletions.mayBeRecent(mark, 3, 1000 + WINDOW_MS)).isFalse();
    }

    @Test
    void aCoordinatorThatHasYetToSettleDoesNotEndIt() {
        long later = 100 * WINDOW_MS;

        assertThat(StaleDeletions.mayBeRecent(null, 3, later)).isTrue();
        assertThat(StaleDeletions.mayBeRecent(new GroupMark(false, 2, null), 3, later))
                .isTrue();
        assertThat(StaleDeletions.mayBeRecent(new GroupMark(true, 1, new Failover(1, 0)), 3, later))
                .isTrue();
    }
}
