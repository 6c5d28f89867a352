package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The real mirroring code over real logs, under seeded faults. docs/simulation.md has the options. */
class LogSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1000);
    private static final int THREADS = Integer.getInteger("simulation.threads", 4);
    private static final String WEAKENINGS = System.getProperty(
            "simulation.weaken",
            "COMPACTION_ON_A_LOST_MARKER|RESTORED_WRITER_IS_FOLLOWED|COPY_LACKS_ITS_HEAD|SHORT_COPY_IS_OPENED"
                    + "|LOST_MARK_IS_STILL_REQUIRED|NOTE_SHORTENS_AN_EMPTY_LOG");

    private record Failure(long seed, String story) {}

    @Test
    void everyPromiseHolds() throws Exception {
        assertThat(search(SimWeakening.NONE)).isEmpty();
    }

    static Stream<SimWeakening> weakenings() {
        return Stream.of(SimWeakening.values())
                .filter(weakening ->
                        weakening != SimWeakening.NONE && weakening.name().matches(WEAKENINGS));
    }

    @ParameterizedTest
    @MethodSource("weakenings")
    void aPromiseBreaksWithoutAFix(SimWeakening weakening) throws Exception {
        List<Failure> failures = search(weakening);

        assertThat(failures).isNotEmpty();
        System.out.println(weakening + ": " + failures.get(0));
    }

    /** Ends at the first failure. One that is not expected is shrunk. */
    private static List<Failure> search(SimWeakening weakening) throws Exception {
        AtomicLong next = new AtomicLong(FIRST_SEED);
        Callable<Optional<Failure>> worker = () -> {
            try (LogSimulation simulation = new LogSimulation(weakening)) {
                for (long seed = next.getAndIncrement(); seed < FIRST_SEED + SEEDS; seed = next.getAndIncrement()) {
                    Optional<String> broken = simulation.run(seed);
                    if (broken.isPresent()) {
                        next.set(FIRST_SEED + SEEDS);
                        boolean expected = weakening != SimWeakening.NONE;
                        return Optional.of(new Failure(
                                seed, expected ? broken.get() : String.join("\n", simulation.shrink(seed))));
                    }
                }
                return Optional.empty();
            }
        };
        ExecutorService threads = Executors.newFixedThreadPool(THREADS);
        try {
            List<Failure> failures = new ArrayList<>();
            for (Future<Optional<Failure>> result : threads.invokeAll(java.util.Collections.nCopies(THREADS, worker))) {
                result.get().ifPresent(failures::add);
            }
            return failures;
        } finally {
            threads.shutdown();
        }
    }
}
