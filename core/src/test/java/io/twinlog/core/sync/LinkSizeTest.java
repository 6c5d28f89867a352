package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LinkSizeTest {
    /** A batch's 6 MiB, less three small reports and the records' keys. */
    private static final int ROOM = 5_600_000;

    @ParameterizedTest
    @ValueSource(ints = {1, 10, 1_000})
    void theLargestCutsOfALinkThatFitsFitOneBatch(int width) {
        int topics = LinkSize.LIMIT / (width + 2);
        assertThat(new LinkSize(topics, (long) topics * width).fits()).isTrue();
        assertThat(new LinkSize(topics + 1, (topics + 1L) * width).fits()).isFalse();
        Map<PartitionId, Position> far = new HashMap<>();
        for (int topic = 0; topic < topics; topic++) {
            UUID id = new UUID(topic * 0x9E3779B97F4A7C15L, topic);
            for (int index = 0; index < width; index++) {
                far.put(new PartitionId(id, index), new Position(9_999_999_999_999L, Integer.MAX_VALUE));
            }
        }
        Positions all = new Positions(far);
        assertThat(Json.write(new Cuts(2, Ending.LOSSY_FAILOVER, false, all, Set.of(), Set.of(), all))
                        .length())
                .isLessThan(ROOM);
        assertThat(Json.write(new Cuts(2, Ending.LOSSY_FAILOVER, Positions.NONE, far.keySet()))
                        .length())
                .isLessThan(ROOM);
    }

    @Test
    void checkWarnsAheadAndFailsBeyondTheLimit() {
        assertThat(new LinkSize(1_000, 12_000).problem()).isEmpty();
        assertThat(new LinkSize(25_000, 25_000).problem().map(Problem::blocking))
                .contains(false);
        assertThat(new LinkSize(70_000, 70_000).problem().map(Problem::blocking))
                .contains(true);
    }
}
