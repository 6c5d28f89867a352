package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The log simulation with a tiered topic. It has fewer seeds while that is off by default. */
class TieredSimulationTest {
    private static final long FIRST_SEED = SimSchedule.TIERED + Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1000) / 8;
    private static final long SCENE_SEEDS = 8;
    private static final String TIERED = "NO_TRANSACTIONS BURST ROUND ROUND ROUND SETTLE_AND_TIER ";

    private record Scene(SimWeakening weakening, String promise, String steps) {}

    /** The first two ended the first attempt; see journal/tiered-storage.md. */
    static Stream<Scene> scenes() {
        String early = TIERED + "FAIL_OVER_WITH_FULL_DISKS";
        return Stream.of(
                new Scene(SimWeakening.SEGMENT_IS_FREED_DURING_ITS_UPLOAD, "freed-is-stored", "BRING_AN_UPLOAD_BACK"),
                new Scene(
                        SimWeakening.UNDONE_DELETION_LEAVES_A_HOLE,
                        "same-records",
                        TIERED.repeat(3) + "UNDO_A_REMOTE_DELETION"),
                new Scene(
                        SimWeakening.WRITER_UPLOADS_WHAT_THE_STANDBY_LACKS,
                        "flip-needs-no-reset",
                        TIERED + "FAIL_OVER_AFTER_UPLOADS"),
                new Scene(
                        SimWeakening.COPY_UPLOADS_BEYOND_THE_POINT,
                        "flip-needs-no-reset",
                        TIERED + "UPLOAD_BEYOND_THE_POINT"),
                new Scene(SimWeakening.UPLOADS_ARE_TRUNCATED_WITHOUT_A_RESET, "uploaded-is-kept", early),
                new Scene(
                        SimWeakening.KAFKA_COUNTS_DELETED_SEGMENTS,
                        "freed-is-stored",
                        TIERED.repeat(2) + early + " LINE DRIVE" + " ROUND TIER".repeat(12)),
                new Scene(
                        SimWeakening.RESET_DESTROYS_THE_LAST_COPY,
                        "last-copy-kept",
                        TIERED.repeat(3) + "LOSE_A_SEGMENT_ON_EACH_SIDE"),
                new Scene(SimWeakening.HOLE_IS_NOT_MENDED, "same-records", TIERED.repeat(3) + "LOSE_A_SEGMENT"));
    }

    @ParameterizedTest
    @ValueSource(longs = {0, SimSchedule.UNCLEAN_OFF, SimSchedule.SYNCHRONOUS})
    void everyPromiseHolds(long kind) throws Exception {
        assertThat(LogSimulationTest.search(SimWeakening.NONE, FIRST_SEED + kind, SEEDS))
                .isEmpty();
    }

    @Test
    void everySceneHolds() throws Exception {
        try (LogSimulation simulation = new LogSimulation(SimWeakening.NONE)) {
            scenes().forEach(scene ->
                    assertThat(failures(simulation, scene)).as(scene.steps()).isEmpty());
        }
    }

    @ParameterizedTest
    @MethodSource("scenes")
    void aSceneFailsWithoutItsRule(Scene scene) throws Exception {
        try (LogSimulation simulation = new LogSimulation(scene.weakening())) {
            assertThat(failures(simulation, scene)).anyMatch(failure -> failure.startsWith(scene.promise()));
        }
    }

    private static List<String> failures(LogSimulation simulation, Scene scene) {
        long first = SimSchedule.TIERED + SimSchedule.UNCLEAN_OFF;
        return LongStream.range(first, first + SCENE_SEEDS)
                .mapToObj(seed -> simulation.run(seed, scene.steps()))
                .flatMap(Optional::stream)
                .toList();
    }
}
