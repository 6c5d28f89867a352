package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;

/** The real mirroring code over real logs, under seeded faults. docs/simulation.md has the options. */
class LogSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1000);
    private static final long SCENE_SEEDS = 20;
    private static final int THREADS = Integer.getInteger(
            "simulation.threads", Math.max(2, Runtime.getRuntime().availableProcessors() / 4));

    /** The seed that last found each is tried first, since each thread of a search loads and compiles its own Kafka. */
    private static final Map<SimWeakening, Long> FOUND_BY = Map.of(
            SimWeakening.COMPACTION_ON_A_LOST_MARKER, 447L,
            SimWeakening.RESTORED_WRITER_IS_FOLLOWED, 170L,
            SimWeakening.COPY_LACKS_ITS_HEAD, 52L,
            SimWeakening.SHORT_COPY_IS_OPENED, 4L,
            SimWeakening.LOST_MARK_IS_STILL_REQUIRED, 36L,
            SimWeakening.NOTE_SHORTENS_AN_EMPTY_LOG, 3L);

    private record Failure(long seed, String story) {}

    @Test
    void everyPromiseHolds() throws Exception {
        assertThat(search(SimWeakening.NONE)).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "DELETED_TRANSACTION_STAYS_OPEN, open-transactions-end, DELETE_A_TRANSACTION_AND_CUT_ITS_MARKER",
        "POINT_OUTLIVES_A_RESTORE, point-moves, BURST ROUND ROUND BACK_UP ELECT ELECT ELECT ELECT ELECT ELECT BURST ROUND ROUND ROUND ROUND RESTORE"
    })
    void aSceneHoldsOnlyWithItsFix(SimWeakening weakening, String promise, String steps) throws Exception {
        assertThat(failures(SimWeakening.NONE, steps)).isEmpty();
        assertThat(failures(weakening, steps)).isNotEmpty().allMatch(failure -> failure.startsWith(promise));
    }

    private static List<String> failures(SimWeakening weakening, String steps) throws Exception {
        try (LogSimulation simulation = new LogSimulation(weakening)) {
            return LongStream.range(0, SCENE_SEEDS)
                    .mapToObj(seed -> simulation.run(seed, steps))
                    .flatMap(Optional::stream)
                    .toList();
        }
    }

    /**
     * Expected to fail. A standby's leader dies with a tail that its followers lack, and the writer then loses those records.
     * No copy that is compared has them, so that replica gets no note, and its unclean election at a failover brings them back.
     */
    @Test
    void knownIssueAnAbsentReplicaKeepsALostTail() throws Exception {
        try (LogSimulation simulation = new LogSimulation(SimWeakening.NONE)) {
            assertThat(simulation.run(1938)).get().asString().startsWith("lost-tail-stays-lost");
        }
    }

    static Stream<SimWeakening> weakenings() {
        String chosen = System.getProperty("simulation.weaken");
        return Stream.of(SimWeakening.values())
                .filter(weakening -> chosen == null
                        ? FOUND_BY.containsKey(weakening)
                        : weakening != SimWeakening.NONE && weakening.name().matches(chosen));
    }

    @ParameterizedTest
    @MethodSource("weakenings")
    void aPromiseBreaksWithoutAFix(SimWeakening weakening) throws Exception {
        long likeliest = FOUND_BY.getOrDefault(weakening, FIRST_SEED);
        Optional<String> broken = run(weakening, likeliest);
        List<Failure> failures = broken.isPresent() ? List.of(new Failure(likeliest, broken.get())) : search(weakening);

        assertThat(failures).isNotEmpty();
        System.out.println(weakening + ": " + failures.get(0));
    }

    private static Optional<String> run(SimWeakening weakening, long seed) throws Exception {
        try (LogSimulation simulation = new LogSimulation(weakening)) {
            return simulation.run(seed);
        }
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
