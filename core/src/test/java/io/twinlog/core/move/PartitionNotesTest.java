package io.twinlog.core.move;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.link.StateCodec;
import io.twinlog.core.mirror.Standing;
import io.twinlog.core.store.Json;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class PartitionNotesTest {
    private static final PartitionId MOVES = new PartitionId(new UUID(1, 1), 0);
    private static final PartitionId STAYS = new PartitionId(new UUID(2, 2), 0);
    private static final UUID NAME = new UUID(3, 3);

    private static String standings(PartitionId... partitions) {
        return Json.write(new Standing.Note(List.of(partitions).stream()
                .map(id -> Standing.atElection(id, 7, Standing.Kind.DOUBTED))
                .toList()));
    }

    private static String dropped(Map<PartitionId, Position> ends) {
        return Json.write(Map.of("ends", new Positions(ends)));
    }

    @Test
    void carriesOnlyTheMovingTopicsEntries() {
        Position end = new Position(5, 1);
        Map<String, String> settings = StateCodec.changes(
                Map.of(),
                "main",
                Map.of(
                        "standing.1.a",
                        standings(MOVES, STAYS),
                        "standing.1.b",
                        standings(STAYS),
                        "dropped.past.0",
                        dropped(Map.of(MOVES, end, STAYS, end)),
                        "start." + MOVES.topic() + ".0",
                        "{}",
                        "start." + STAYS.topic() + ".0",
                        "{}",
                        "cuts",
                        dropped(Map.of(MOVES, end))));
        assertThat(PartitionNotes.carried(settings, "main", Set.of(MOVES.topic()), () -> NAME))
                .isEqualTo(Map.of(
                        "standing.1.a.moved",
                        standings(MOVES),
                        "dropped." + NAME,
                        dropped(Map.of(MOVES, end)),
                        "start." + MOVES.topic() + ".0",
                        "{}"));
    }

    @Test
    void waitsOnlyForWhatConcernsTheMovingTopics() {
        Set<UUID> moving = Set.of(MOVES.topic());
        assertThat(PartitionNotes.obstacle(Set.of("refill." + STAYS.topic() + ".0", "point.1"), moving))
                .isEmpty();
        assertThat(PartitionNotes.obstacle(Set.of("refill." + MOVES.topic() + ".0"), moving))
                .isPresent();
        assertThat(PartitionNotes.obstacle(Set.of("deleting.1." + MOVES.topic()), moving))
                .isPresent();
        assertThat(PartitionNotes.obstacle(Set.of("power-loss." + NAME), moving))
                .isPresent();
    }
}
