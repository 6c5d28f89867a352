package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.StoredPoint.Piece;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class StoredPointTest {
    private static final PartitionId DATA = new PartitionId(new UUID(1, 1), 0);
    private static final PartitionId DELETED = new PartitionId(new UUID(1, 2), 0);
    private static final PartitionId LOG = new PartitionId(Shadow.TRANSACTIONS.pointId(), 0);

    private final Map<String, String> attachments = new HashMap<>();
    private final StoredPoint point = new StoredPoint();
    private int names;

    @Test
    void aLateWriteOfAnOldDriverTakesNothingBack() {
        store(1, Map.of(DATA, mark(20), LOG, mark(20)), Map.of());

        store(1, Map.of(DATA, mark(10), LOG, mark(10)), Map.of(Lanes.of(LOG, 7), mark(5)));

        assertThat(point.mark(DATA)).isEqualTo(mark(20));
        assertThat(point.markOfLane(LOG, 7)).isEqualTo(mark(20));
    }

    @Test
    void aLaterEpochWinsOverAHigherOffset() {
        store(1, Map.of(DATA, new Mark(100, 1, 0)), Map.of());

        store(1, Map.of(DATA, new Mark(90, 2, 0)), Map.of());

        assertThat(point.mark(DATA)).isEqualTo(new Mark(90, 2, 0));
    }

    @Test
    void aNewGenerationReplacesTheOldOne() {
        store(1, Map.of(DATA, mark(20), LOG, mark(20)), Map.of());

        store(2, Map.of(LOG, mark(3)), Map.of());

        assertThat(attachments).hasSize(1);
        assertThat(point.marks()).isEqualTo(Map.of(LOG, mark(3)));
    }

    @Test
    void mergingThePiecesKeepsTheLanesThatAreBehindAndDropsDeletedTopics() {
        store(1, Map.of(DATA, mark(1), DELETED, mark(1), LOG, mark(5)), Map.of());

        for (int offset = 10; offset < 10 + StoredPoint.MAX_PIECES; offset++) {
            store(1, Map.of(LOG, mark(offset)), Map.of(Lanes.of(LOG, 7), mark(2)));
        }

        assertThat(attachments).hasSize(1);
        assertThat(point.marks()).containsOnlyKeys(DATA, LOG);
        assertThat(point.markOfLane(LOG, 7)).isEqualTo(mark(5));
        assertThat(point.markOfLane(LOG, 8)).isEqualTo(mark(9 + StoredPoint.MAX_PIECES));
        assertThat(point.markOfAllLanes(LOG)).isEqualTo(mark(5));
    }

    @Test
    void mergingThePiecesDoesNotWriteTheMarksOfIdlePartitionsAgain() {
        Map<PartitionId, Mark> idle = new HashMap<>();
        IntStream.range(1, 100).forEach(index -> idle.put(new PartitionId(DATA.topic(), index), mark(index)));
        store(1, idle, Map.of());
        store(1, Map.of(DATA, mark(3), LOG, mark(5)), Map.of());

        for (int offset = 10; offset < 1000; offset++) {
            store(1, Map.of(LOG, mark(offset)), Map.of(Lanes.of(LOG, 7), mark(2)));
        }

        StoredPoint restarted = new StoredPoint();
        read(restarted);
        assertThat(attachments).containsKey("point.p0").hasSizeLessThanOrEqualTo(StoredPoint.MAX_PIECES);
        assertThat(restarted.marks())
                .containsAllEntriesOf(idle)
                .containsEntry(DATA, mark(3))
                .containsEntry(LOG, mark(999));
        assertThat(restarted.markOfLane(LOG, 7)).isEqualTo(mark(5));
    }

    private void store(int generation, Map<PartitionId, Mark> marks, Map<PartitionId, Mark> behind) {
        attachments.putAll(point.store(
                new Piece(generation, new Marks(marks), new Marks(behind)),
                "p" + names++,
                partition -> !partition.equals(DELETED)));
        attachments.values().removeIf(String::isEmpty);
        read(point);
    }

    private void read(StoredPoint into) {
        into.update(attachments.keySet(), key -> Json.read(Objects.requireNonNull(attachments.get(key)), Piece.class));
    }

    private static Mark mark(long offset) {
        return new Mark(offset, 0, offset);
    }
}
