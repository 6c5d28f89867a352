package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PointFollowerTest {
    /** As after an accepted restore, when the first piece of the new point lacks a shadow that is yet to be compared. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aNewDriverWaitsForAShadowWithoutAMarkButNotForATopic(boolean shadow) {
        Simulation simulation = new Simulation(1, Weakening.NONE);
        Marks others = new Marks(simulation.writer.all.stream()
                .filter(log -> Layout.isLog(log.id) != shadow)
                .collect(Collectors.toMap(log -> log.id, log -> Mark.START)));
        simulation.standby.attachments.put(
                StoredPoint.KEY_PREFIX + "first", Json.write(new StoredPoint.Piece(1, others, new Marks(Map.of()))));

        simulation.standby.changeDriver();

        assertThat(simulation.standby.firstPoint().isCompletedExceptionally()).isEqualTo(shadow);
    }

    @Test
    void aWholePointLacksACommitWhoseMarkersWait() {
        Simulation simulation = new Simulation(1, Weakening.NONE);
        simulation.standby.commitWaits = true;
        simulation.run(Duration.ofSeconds(5));
        assertThat(simulation.standby.firstPoint()).isCompleted();
        assertThat(simulation.standby.keepsEarlierDecisions()).isFalse();

        simulation.standby.commitWaits = false;
        simulation.run(Duration.ofSeconds(5));
        assertThat(simulation.standby.keepsEarlierDecisions()).isTrue();
    }
}
