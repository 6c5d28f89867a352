package io.twinlog.core.beat;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.receipts.CatchUp;
import java.time.Duration;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BacklogTest {
    private static final PartitionId BEHIND = new PartitionId(new UUID(0, 0), 0);

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aPartitionThatKeepsUpLendsNoSpeedToOneThatIsBehind(int busyTopic) {
        PartitionId busy = new PartitionId(new UUID(0, busyTopic), 1);
        Backlog earlier = new Backlog(20_000L, at(1000, busy, 50), at(0, busy, 0));
        Backlog later = new Backlog(22_000L, at(1000, busy, 9050), at(20, busy, 9000));

        assertThat(later.since(earlier, Duration.ofSeconds(2))).isEqualTo(CatchUp.of(980, 0, 10));
    }

    private static Positions at(long behind, PartitionId busy, long offset) {
        return new Positions(Map.of(BEHIND, new Position(behind, -1), busy, new Position(offset, -1)));
    }
}
