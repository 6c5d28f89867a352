package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.AwaitMarks;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.PointCalls.Inputs;
import io.twinlog.core.point.PointCalls.Led;
import io.twinlog.core.point.PointCalls.Reached;
import io.twinlog.core.point.PointCalls.Released;
import io.twinlog.core.point.PointCalls.TakePoint;
import io.twinlog.core.point.PointCalls.Target;
import io.twinlog.core.store.Packet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class PointCallsTest {
    private static final PartitionId PARTITION = new PartitionId(new UUID(1, 2), 3);
    private static final Mark MARK = new Mark(1L << 40, 1 << 21, 17);
    private static final Marks MARKS =
            new Marks(Map.of(PARTITION, MARK, new PartitionId(Shadow.OFFSETS.pointId(), 0), Mark.START));

    private static final Bundle BUNDLE =
            new Bundle(Set.of(PARTITION), new Positions(Map.of(PARTITION, new Position(9, -1))), true);

    static Stream<Object> messages() {
        List<Led> led = List.of(new Led(PARTITION, 4, MARK), new Led(PARTITION, 5, null));
        Commit commit = new Commit(1, 2, 3, Map.of("orders", List.of(1, 2)));
        return Stream.of(
                new TakePoint("main", new UUID(5, 6), 2, MARKS, Set.of(PARTITION), true),
                new TakePoint("main", new UUID(5, 6), 2, null, Set.of(), false),
                new TakePoint("main", new UUID(5, 6), 2, Marks.NONE, Set.of(), false),
                new PointDelta(MARKS, Marks.NONE, List.of(BUNDLE), false, Set.of(PARTITION), 12),
                PointDelta.whole(MARKS),
                new HoldCommits(SimWriter.LINK, new UUID(8, 9), led, 700, true),
                new Commits(MARKS, List.of(commit), List.of(commit), 700, true, 3),
                new Commits(MARKS, null, List.of(), 700, false, 0),
                new PointCalls.LogEnds(MARKS, 12),
                new PointCalls.ReadStretches("main", led),
                new PointCalls.Stretches(List.of(new Stretch(
                        PARTITION,
                        List.of(
                                new Stretch.Entry(MARK, 2, 7, commit, null),
                                new Stretch.Entry(MARK, 4, 0, null, new Input(3, 4, "orders", 1, 7, 5))),
                        MARK,
                        5,
                        true))),
                new Inputs(List.of(new Input(3, 4, "orders", 1, 7, 5))),
                new AwaitMarks("main", List.of(new Target(PARTITION, MARK.position()))),
                new Reached(List.of(0, 2)),
                new Released(true),
                new StoredPoint.Piece(3, MARKS, new Marks(Map.of(Lanes.of(PARTITION, 1L << 50), MARK))));
    }

    @ParameterizedTest
    @MethodSource("messages")
    void survivesTheWire(Object message) {
        Object received = Packet.read(Packet.write(message), message.getClass());

        assertThat(received)
                .usingRecursiveComparison()
                .ignoringCollectionOrder()
                .isEqualTo(message);
    }
}
