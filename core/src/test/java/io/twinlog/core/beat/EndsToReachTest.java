package io.twinlog.core.beat;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** The ends are wanted from time 10 on. No recovery point ever covers a copy. */
class EndsToReachTest {
    private static final PartitionId TOPIC = new PartitionId(new UUID(7, 7), 0);
    private static final PartitionId SHADOW = new PartitionId(Shadow.TRANSACTIONS.pointId(), 0);

    private final Tracks tracks = new Tracks();
    private final EndsToReach ends = new EndsToReach(10);
    private int leader = 1;
    private long now = 10;

    private void beat(Map<PartitionId, Extent> changed) {
        tracks.written(changed, Set.of(), ++now);
    }

    private void report(int broker, Map<PartitionId, Extent> changed) {
        ends.copied(broker, changes(ends.lacksReport(broker), changed), ++now);
    }

    private static BeatCalls.Changes changes(boolean whole, Map<PartitionId, Extent> changed) {
        return new BeatCalls.Changes(0, whole, new Extents(changed), Set.of());
    }

    private static Extent source(long end) {
        return Extent.written(0, end, 5);
    }

    private static Extent copy(long replicated) {
        return new Extent(0, 0, replicated, replicated + 50, 5);
    }

    private boolean isLevel() {
        ends.look(tracks, partition -> leader);
        return ends.reached.isDone();
    }

    @Test
    void aCopyNeedsItsFirstEndOnItsReplicasHoweverFarTheWriterHasGoneOn() {
        beat(Map.of(TOPIC, source(100)));
        report(1, Map.of(TOPIC, copy(99)));
        assertThat(isLevel()).isFalse();
        beat(Map.of(TOPIC, source(900)));
        report(1, Map.of(TOPIC, copy(100)));
        assertThat(isLevel()).isTrue();
    }

    @Test
    void anEndFromBeforeProvesNothing() {
        tracks.written(Map.of(TOPIC, source(100)), Set.of(), 9);
        report(1, Map.of(TOPIC, copy(100)));
        assertThat(isLevel()).isFalse();
        beat(Map.of(TOPIC, source(101)));
        assertThat(isLevel()).isFalse();
    }

    @Test
    void anUnsettledLeaderHoldsUpUntilItKnowsItsEnd() {
        beat(Map.of(TOPIC, Extent.UNKNOWN));
        report(1, Map.of(TOPIC, copy(100)));
        assertThat(isLevel()).isFalse();
        beat(Map.of(TOPIC, source(100)));
        assertThat(isLevel()).isTrue();
    }

    @Test
    void shadowsCountAndSoDoesATopicThatTheStandbyLacksUntilItIsDeleted() {
        beat(Map.of(TOPIC, source(1), SHADOW, source(3)));
        report(1, Map.of(SHADOW, copy(2)));
        assertThat(isLevel()).isFalse();
        assertThat(ends.behind()).containsExactlyInAnyOrder(TOPIC, SHADOW);
        tracks.written(Map.of(), Set.of(TOPIC), ++now);
        report(1, Map.of(SHADOW, copy(3)));
        assertThat(isLevel()).isTrue();
    }

    @Test
    void onlyThePresentLeadersPresentWordCounts() {
        beat(Map.of(TOPIC, source(100)));
        tracks.copied(TOPIC, copy(100));
        ends.copied(1, changes(true, Map.of(TOPIC, copy(100))), 9);
        assertThat(isLevel()).as("from before it lost its tail").isFalse();
        report(2, Map.of(TOPIC, copy(100)));
        report(1, Map.of(TOPIC, copy(40)));
        assertThat(isLevel()).as("from another broker").isFalse();
        leader = 2;
        assertThat(isLevel()).isTrue();
    }

    @Test
    void aCopyOfAnotherHistoryIsNotDoneAndAnEndThatTheWriterLostIsNotAwaited() {
        beat(Map.of(TOPIC, Extent.written(0, 100, 6)));
        report(1, Map.of(TOPIC, copy(200)));
        assertThat(isLevel()).isFalse();
        beat(Map.of(TOPIC, source(60)));
        report(1, Map.of(TOPIC, copy(60)));
        assertThat(isLevel()).isTrue();
    }

    @Test
    void startsAreNamedAndNotAwaited() {
        beat(Map.of(TOPIC, Extent.written(70, 100, 5), SHADOW, Extent.written(2, 3, 5)));
        report(1, Map.of(TOPIC, copy(100), SHADOW, copy(3)));
        assertThat(isLevel()).isTrue();
        assertThat(ends.reached).isCompletedWithValue(new Positions(Map.of(TOPIC, new Position(70, -1))));
    }
}
