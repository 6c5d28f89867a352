package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.point.Marks;
import io.twinlog.core.point.StoredPoint;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Malformed;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkSizeTest {
    /** A batch's 6 MiB, less three small reports and the records' keys. */
    private static final int ROOM = 5_600_000;

    private final Random random = new Random(1);

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 1_000})
    void theLargestValuesOfALinkThatFitsFitOneBatch(int width) {
        for (Object value : largest(LinkSize.LIMIT, width)) {
            Map<String, String> stored = store(value);
            assertThat(stored.values().stream().mapToInt(String::length).sum()).isLessThan(ROOM);
            assertThat(StateCodec.attachment(stored, "main", "value")
                            .orElseThrow()
                            .equals(Json.write(value)))
                    .isTrue();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 1_000})
    void theEarlierReleaseCanReadThoseOfALinkThatItAllows(int width) {
        for (Object value : largest(LinkSize.PLAIN_LIMIT, width)) {
            assertThat(store(value).get("v1/main/value#0")).startsWith("{");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"deflate:", "deflate:AAAA", "deflate:!"})
    void damageIsNamed(String text) {
        assertThatThrownBy(() -> StateCodec.json(List.of(text))).isInstanceOf(Malformed.class);
    }

    @Test
    void checkWarnsAheadAndFailsBeyondTheLimit() {
        assertThat(new LinkSize(1_000, 100_000).problem()).isEmpty();
        assertThat(new LinkSize(45_000, 45_000).problem().map(Problem::blocking))
                .contains(false);
        assertThat(new LinkSize(70_000, 70_000).problem().map(Problem::blocking))
                .contains(true);
    }

    @Test
    void aRefusalSaysWhetherAnUpgradeWouldHelp() {
        assertThat(new LinkSize(1_000, 100_000).plain().refusal("main")).contains("90,000", "upgrade");
        assertThat(new LinkSize(1_000, 200_000).plain().refusal("main")).doesNotContain("upgrade");
    }

    private static Map<String, String> store(Object value) {
        return StateCodec.changes(Map.of(), "main", Map.of("value", Json.write(value)));
    }

    /** Every number is as long as it gets, and random, so that it deflates badly. */
    private List<Object> largest(int limit, int width) {
        int topics = limit / (width + 2);
        assertThat(new LinkSize(topics, (long) topics * width, limit).fits()).isTrue();
        assertThat(new LinkSize(topics + 1, (topics + 1L) * width, limit).fits())
                .isFalse();
        Map<PartitionId, Position> ends = new HashMap<>();
        Map<PartitionId, Position> starts = new HashMap<>();
        Map<PartitionId, Mark> marks = new HashMap<>();
        Supplier<Position> far = () -> new Position(
                random.nextLong(1_000_000_000_000L, 9_999_999_999_999L),
                random.nextInt(1_000_000_000, Integer.MAX_VALUE));
        for (int topic = 0; topic < topics; topic++) {
            UUID id = new UUID(random.nextLong(), random.nextLong());
            for (int index = 0; index < width; index++) {
                PartitionId partition = new PartitionId(id, index);
                Position end = far.get();
                ends.put(partition, end);
                starts.put(partition, far.get());
                marks.put(partition, new Mark(end.offset(), end.leaderEpoch(), random.nextLong(end.offset())));
            }
        }
        return List.of(
                new Cuts(
                        2,
                        Ending.LOSSY_FAILOVER,
                        false,
                        new Positions(ends),
                        Set.of(),
                        Set.of(),
                        new Positions(starts)),
                new Cuts(2, Ending.LOSSY_FAILOVER, Positions.NONE, ends.keySet()),
                new StoredPoint.Piece(2, new Marks(marks), Marks.NONE));
    }
}
