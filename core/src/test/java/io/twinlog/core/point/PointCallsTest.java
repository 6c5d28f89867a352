package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.AwaitMarks;
import io.twinlog.core.point.PointCalls.Commits;
import io.twinlog.core.point.PointCalls.HoldCommits;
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

    static Stream<Object> messages() {
        List<Led> led = List.of(new Led(PARTITION, 4, MARK), new Led(PARTITION, 5, null));
        return Stream.of(
                new TakePoint("main", new UUID(5, 6), 2, MARKS, Set.of(PARTITION), true),
                new TakePoint("main", new UUID(5, 6), 2, null, Set.of(), false),
                new TakePoint("main", new UUID(5, 6), 2, Marks.NONE, Set.of(), false),
                new PointDelta(
                        MARKS,
                        Marks.NONE,
                        new Positions(Map.of(PARTITION, new Position(9, -1))),
                        Set.of(PARTITION),
                        12),
                new HoldCommits(SimWriter.LINK, new UUID(8, 9), led, true),
                new Commits(MARKS, Map.of("orders", Set.of(1, 2))),
                new Commits(MARKS, null),
                new Inputs(Map.of("orders", Map.of(1, 7L))),
                new AwaitMarks("main", List.of(new Target(PARTITION, MARK.position()))),
                new Reached(List.of(0, 2)),
                new Released(true),
                new StoredPoint.Piece(3, MARKS, Set.of(PARTITION)));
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
