package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Target;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class PendingPointsTest {
    private static final PartitionId DATA = new PartitionId(new UUID(1, 1), 0);
    private static final PartitionId LOG = new PartitionId(Shadow.TRANSACTIONS.pointId(), 0);
    private static final Set<PartitionId> WRITTEN = Set.of(DATA, Lanes.of(LOG, 7));

    private final PendingPoints pending = new PendingPoints(Map.of(), 0);

    @Test
    void aFirstMarkThatNeverArrivesDoesNotStarveAStandbyThatIsAlwaysSomeRoundsBehind() {
        pending.add(PointDelta.whole(new Marks(Map.of(DATA, new Mark(5, 1, 0)))), 0);
        for (int round = 1; round <= 10; round++) {
            add(round, new Bundle(WRITTEN, Positions.NONE, false), Map.of(DATA, new Mark(10L * round, 2, 0)));
        }

        replicate(target ->
                target.position().leaderEpoch() != 1 && target.position().offset() <= 70);

        assertThat(pending.takeUsable().marks()).containsEntry(DATA, new Mark(70, 2, 0));
    }

    @Test
    void aWholePointThatClosesLaterWaitsForTheLaterMarksOfTheLogs() {
        Bundle all = new Bundle(Set.of(DATA, LOG), Positions.NONE, false);
        pending.add(
                new PointDelta(new Marks(Map.of(LOG, new Mark(1, 2, 1))), Marks.NONE, List.of(all), true, Set.of(), 0),
                0);
        add(9, new Bundle(WRITTEN, Positions.NONE, false), Map.of(DATA, new Mark(5, 2, 0)));

        replicate(target -> target.position().offset() <= 5);
        assertThat(pending.takeUsable().marks()).isEmpty();

        replicate(target -> true);
        assertThat(pending.takeUsable().marks()).containsOnlyKeys(DATA, LOG);
    }

    @Test
    void anInputBeyondTheLogIsSettledByAFreshMark() {
        PartitionId input = new PartitionId(new UUID(1, 2), 0);
        add(
                1,
                new Bundle(WRITTEN, new Positions(Map.of(input, new Position(1_000_000, -1))), false),
                Map.of(DATA, new Mark(10, 1, 0)));
        replicate(target -> target.position().offset() <= 100);
        assertThat(pending.takeUsable().marks()).isEmpty();

        pending.add(
                new PointDelta(
                        Marks.NONE, new Marks(Map.of(input, new Mark(100, 1, 0))), List.of(), false, Set.of(), 0),
                2);
        replicate(target -> target.position().offset() <= 100);

        assertThat(pending.takeUsable().marks()).containsKey(DATA);
    }

    @Test
    void aDeletedPartitionIsNoLongerWaitedFor() {
        PartitionId deleted = new PartitionId(new UUID(1, 3), 0);
        add(1, new Bundle(Set.of(DATA, deleted), Positions.NONE, false), Map.of(DATA, new Mark(10, 1, 0)));
        replicate(target -> true);
        assertThat(pending.takeUsable().marks()).doesNotContainKey(DATA);

        pending.add(new PointDelta(Marks.NONE, Marks.NONE, List.of(), false, Set.of(deleted), 0), 2);

        assertThat(pending.takeUsable().marks()).containsKey(DATA);
    }

    @Test
    void noPartitionOfADeletedTopicGoesOnWithoutTheOthers() {
        UUID topic = new UUID(1, 3);
        PartitionId behind = new PartitionId(topic, 1);
        PartitionId ahead = new PartitionId(topic, 2);
        Mark mark = new Mark(10, 1, 0);
        add(
                1,
                new Bundle(Set.of(DATA, behind, ahead), Positions.NONE, false),
                Map.of(DATA, mark, behind, mark, ahead, mark));
        replicate(target -> !target.partition().equals(behind));

        Set<PartitionId> gone = Set.of(behind, new PartitionId(topic, 0));
        pending.add(new PointDelta(Marks.NONE, Marks.NONE, List.of(), false, gone, 0), 2);

        assertThat(pending.takeUsable().marks()).containsOnlyKeys(DATA, LOG);
    }

    @Test
    void aMarkFromBeforeTheHoldDoesNotStandInForWhatTheSameRoundHadRead() {
        PartitionId source = new PartitionId(new UUID(4, 4), 0);
        add(1, new Bundle(WRITTEN, Positions.NONE, true), Map.of());
        Bundle reader = new Bundle(WRITTEN, new Positions(Map.of(source, new Position(45, -1))), false);
        pending.add(
                new PointDelta(
                        new Marks(Map.of(DATA, new Mark(5, 1, 0), LOG, new Mark(2, 1, 2))),
                        new Marks(Map.of(source, new Mark(43, 1, 0))),
                        List.of(reader),
                        false,
                        Set.of(),
                        0),
                2);

        replicate(target -> target.position().offset() <= 43);
        assertThat(pending.takeUsable().marks()).doesNotContainKey(DATA);

        replicate(target -> true);
        assertThat(pending.takeUsable().marks()).containsKey(DATA);
    }

    private void add(int round, Bundle bundle, Map<PartitionId, Mark> marks) {
        Map<PartitionId, Mark> required = new HashMap<>(marks);
        required.put(LOG, new Mark(round, 2, round));
        pending.add(new PointDelta(new Marks(required), Marks.NONE, List.of(bundle), false, Set.of(), 0), round);
    }

    private void replicate(Predicate<Target> arrived) {
        pending.reached(pending.targets().stream().filter(arrived).collect(Collectors.toSet()));
    }
}
