package io.twinlog.agent.groups.lossy;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.groups.lossy.StaleDeletions.Deletion;
import io.twinlog.agent.groups.lossy.StaleDeletions.Judged;
import io.twinlog.agent.groups.lossy.StaleDeletions.Survivors;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.GroupMark.Failover;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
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

    @Test
    void aLateDeletionWaitsForAGroupThatHasReadNothingNew() {
        assertThat(refusesLate(Map.of("g", 30L), null)).isTrue();
        assertThat(refusesLate(Map.of("g", 50L), null)).isTrue();
        assertThat(refusesLate(Map.of(), "g")).isTrue();
    }

    @Test
    void noGroupSpeaksForOneThatMayBeLost() {
        assertThat(refusesLate(Map.of(), null)).isTrue();
        assertThat(refusesLate(Map.of("away", 30L, "other", 80L), null)).isTrue();
        assertThat(refusesLate(Map.of("other", 80L), "neverCommits")).isTrue();
        assertThat(refusesLate(Map.of("other", 80L), null)).isTrue();
    }

    @Test
    void noGroupHoldsUpALateDeletionWhoseOffsetIsFromThisCluster() {
        var informed = new Deletion("t", 0, 80, false, false, false, null);

        assertThat(refuses(informed, Map.of("away", 30L), "neverCommits")).isFalse();
    }

    @Test
    void aPurgeOfStreamsGoesByItsOwnGroup() {
        var purge = new Deletion("app-x-repartition", 0, 80, false, true, false, new Survivors(10, 50));

        assertThat(refuses(purge, Map.of("app", 80L), null)).isFalse();
        assertThat(refuses(purge, Map.of("app", 79L, "other", 80L), null)).isTrue();
        assertThat(refuses(purge, Map.of("other", 80L), null)).isTrue();
    }

    /** A deletion up to 80, of a log that starts at 10 and was cut at 50. */
    private static boolean refusesLate(Map<String, Long> offsets, @Nullable String unplaced) {
        return refuses(new Deletion("t", 0, 80, false, false, false, new Survivors(10, 50)), offsets, unplaced);
    }

    private static boolean refuses(Deletion deletion, Map<String, Long> offsets, @Nullable String unplaced) {
        var judged = new Judged(new ArrayList<>(), new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        StaleDeletions.judge(deletion, false, offsets, unplaced, judged);
        return !StaleDeletions.reasons(List.of(deletion), List.of(judged)).isEmpty();
    }
}
