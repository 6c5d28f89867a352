package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** {@link SimBypass} in the log simulation. */
class BypassSimulationTest {
    private static List<String> failures(SimWeakening weakening) throws Exception {
        try (LogSimulation simulation = new LogSimulation(weakening)) {
            return LongStream.range(SimSchedule.SYNCHRONOUS, SimSchedule.SYNCHRONOUS + 20)
                    .mapToObj(seed -> simulation.run(seed, "ROUND ROUND ROUND ROUND BYPASS_A_FOLLOWER FAIL_OVER"))
                    .flatMap(Optional::stream)
                    .toList();
        }
    }

    @Test
    void noReceiptPassesAFollowerThatCanStillBeElected() throws Exception {
        assertThat(failures(SimWeakening.NONE)).isEmpty();
        assertThat(failures(SimWeakening.RECEIPT_RISES_BEFORE_THE_SHRINK))
                .isNotEmpty()
                .allMatch(failure -> failure.startsWith("lossless-takes-nothing-back"));
    }
}
