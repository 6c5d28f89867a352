package io.twinlog.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Inheritance;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class MovedCutsTest {
    private static final PartitionId MOVES = new PartitionId(new UUID(1, 1), 0);
    private static final PartitionId STAYS = new PartitionId(new UUID(2, 2), 0);
    private static final Set<UUID> MOVING = Set.of(MOVES.topic());
    private static final Position CUT = new Position(5, 1);
    private static final Inheritance INHERITED = new Inheritance(Map.of("retention.ms", "1"), Map.of());

    private static Cuts cuts(Map<PartitionId, Position> positions) {
        return new Cuts(2, Ending.LOSSY_FAILOVER, new Positions(positions), Set.of());
    }

    private final Map<String, String> flipped = StateCodec.changes(
            Map.of(),
            "main",
            Map.of(Cuts.KEY, Json.write(cuts(Map.of(MOVES, CUT, STAYS, CUT))), Inheritance.KEY, Json.write(INHERITED)));
    private final MovedCuts moved = MovedCuts.NONE.gaining(flipped, "main", MOVING, 2);

    @Test
    void hasTheMovedTopicsCutsForOneGeneration() {
        assertThat(moved.origins()).containsExactly(new MovedCuts.Origin(cuts(Map.of(MOVES, CUT)), INHERITED));
        assertThat(moved.having(MOVES, 2)).isPresent();
        assertThat(moved.having(STAYS, 2)).isEmpty();
        assertThat(moved.having(MOVES, 4)).isEmpty();
        assertThat(moved.gaining(flipped, "main", Set.of(STAYS.topic()), 4)).isEqualTo(MovedCuts.NONE);
    }

    @Test
    void goesAlongToAThirdLinkAndDoesNotGrowWithRepeats() {
        Map<String, String> side = StateCodec.changes(Map.of(), "side", Map.of(MovedCuts.KEY, Json.write(moved)));

        assertThat(MovedCuts.NONE.gaining(side, "side", MOVING, 2)).isEqualTo(moved);
        assertThat(moved.gaining(flipped, "main", MOVING, 2)).isEqualTo(moved);
    }
}
