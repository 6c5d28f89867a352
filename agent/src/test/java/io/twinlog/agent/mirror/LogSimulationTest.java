package io.twinlog.agent.mirror;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.params.provider.Arguments.arguments;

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
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The real mirroring code over real logs, under seeded faults. docs/contributing/simulation.md has the options. */
class LogSimulationTest {
    private static final long FIRST_SEED = Long.getLong("simulation.first", 0);
    private static final long SEEDS = Long.getLong("simulation.seeds", 1000);
    private static final long SCENE_SEEDS = 20;
    private static final String BACKED_UP = "BURST ROUND ROUND ROUND BACK_UP ";
    private static final int THREADS = Integer.getInteger(
            "simulation.threads", Math.max(2, Runtime.getRuntime().availableProcessors() / 4));

    /** The seed that last found each is tried first, since each thread of a search loads and compiles its own Kafka. */
    private static final Map<SimWeakening, Long> FOUND_BY = Map.of(
            SimWeakening.COMPACTION_ON_A_LOST_MARKER,
            447L,
            SimWeakening.RESTORED_WRITER_IS_FOLLOWED,
            170L,
            SimWeakening.COPY_LACKS_ITS_HEAD,
            52L,
            SimWeakening.SHORT_COPY_IS_OPENED,
            4L,
            SimWeakening.LOST_MARK_IS_STILL_REQUIRED,
            36L,
            SimWeakening.NOTE_SHORTENS_AN_EMPTY_LOG,
            3L,
            SimWeakening.UNSEEN_TAIL_GETS_NO_NOTE,
            1938L,
            SimWeakening.REFILL_ENDS_BEFORE_THE_POINT_MOVES,
            1001600L,
            SimWeakening.DELETED_RECORDS_STAY_UNCOMPARED,
            4000796L);

    record Failure(long seed, String story) {}

    @Test
    void everyPromiseHolds() throws Exception {
        assertThat(search(SimWeakening.NONE, FIRST_SEED)).isEmpty();
    }

    @Test
    void everyPromiseHoldsWithUncleanElectionsOff() throws Exception {
        assertThat(search(SimWeakening.NONE, SimSchedule.UNCLEAN_OFF + FIRST_SEED))
                .isEmpty();
    }

    @Test
    void everyPromiseHoldsOnASynchronousLink() throws Exception {
        assertThat(search(SimWeakening.NONE, SimSchedule.SYNCHRONOUS + FIRST_SEED))
                .isEmpty();
    }

    @ParameterizedTest
    @ValueSource(longs = {0, SimSchedule.SYNCHRONOUS})
    void everyPromiseHoldsWhenLeadersPush(long kind) throws Exception {
        // Fewer seeds, while it is off by default.
        assertThat(search(SimWeakening.NONE, SimSchedule.PUSHED + kind + FIRST_SEED, SEEDS / 5))
                .isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "WATERMARK_IGNORES_THE_STANDBY, BURST LINE ROUND ROUND ROUND",
        "SHRUNK_COPY_STAYS_LEVEL, LOSE_A_RECEIPTED_TAIL"
    })
    void aLosslessFailoverTakesNothingBackOnlyWithEachPart(SimWeakening weakening, String fault) throws Exception {
        String steps = "ROUND ROUND ROUND " + fault + " FAIL_OVER";

        assertThat(failures(SimWeakening.NONE, SimSchedule.SYNCHRONOUS, steps)).isEmpty();
        assertThat(failures(weakening, SimSchedule.SYNCHRONOUS, steps))
                .isNotEmpty()
                .allMatch(failure -> failure.startsWith("lossless-takes-nothing-back"));
    }

    @ParameterizedTest
    @CsvSource({
        "STANDBY_FOLLOWS_ANY_LOSS, last-replica-keeps, BURST ROUND ROUND ROUND ROUND LOSE_REGIONS_POWER",
        "NO_LEADER_IS_DOUBTED, no-offset-issued-twice, BURST ROUND ROUND ROUND ROUND LOSE_REGIONS_POWER BURST",
        "FOLLOWER_OUTRUNS_THE_DOUBT, no-offset-issued-twice, BURST ROUND ROUND ROUND ROUND HAND_A_DOUBT_ON BURST",
        "LOG_OPENS_BELOW_ITS_CUT, no-offset-issued-twice, BURST ROUND ROUND ROUND ROUND LOSE_REGIONS_POWER"
                + " FAIL_OVER DRIVE ROUND ROUND DRIVE LOSE_REGIONS_POWER DRIVE ROUND ROUND ROUND BURST",
        "DEPOSED_LEADER_VOUCHES, no-offset-issued-twice, ROUND ROUND WAKE_A_DEPOSED_LEADER BURST",
        "LOSS_BELOW_THE_CUT_IS_FOLLOWED, last-replica-keeps, BURST ROUND ROUND SWITCH_OVER LOSE_REGIONS_POWER"
    })
    void theStandbyIsTheLastReplicaOnlyWithEachPart(SimWeakening weakening, String promise, String steps)
            throws Exception {
        assertThat(failures(SimWeakening.NONE, SimSchedule.UNCLEAN_OFF, steps)).isEmpty();
        assertThat(failures(weakening, SimSchedule.UNCLEAN_OFF, steps))
                .isNotEmpty()
                .allMatch(failure -> failure.startsWith(promise));
    }

    @Test
    void aNewWriterAnswersBeforeTheOldOneHasRaisedItsEpoch() throws Exception {
        String rounds = "ROUND ".repeat(30);
        String steps = "BURST " + rounds + "TURN_ROUND " + rounds + "ANSWER_BEFORE_THE_RAISE";

        assertThat(failures(SimWeakening.NONE, SimSchedule.SYNCHRONOUS, steps)).isEmpty();
        assertThat(failures(SimWeakening.FOLLOWER_SKIPS_UNTIL_THE_RAISE, SimSchedule.SYNCHRONOUS, steps))
                .isNotEmpty()
                .allMatch(failure -> failure.startsWith("answered-before-the-raise"));
    }

    static Stream<Arguments> scenes() {
        return Stream.of(
                arguments(
                        SimWeakening.COPY_GOES_ON_WITH_ANOTHER_LEADER, "latest-value-kept", "CHANGE_LEADER_IN_A_COPY"),
                arguments(SimWeakening.LATER_GAP_PASSES_FOR_AN_OLD_ONE, "opened-whole", "ANSWER_A_COPY_LATE"),
                arguments(
                        SimWeakening.PRODUCERS_CLOCK_HIDES_A_MARKER,
                        "latest-value-kept",
                        "CHANGE_LEADER_UNDER_A_FAST_CLOCK"),
                arguments(SimWeakening.OLD_TIMESTAMPS_EMPTY_A_REPLICA, "replica-keeps-log", "RESTART_IN_A_BACKFILL"),
                arguments(
                        SimWeakening.DELETED_TRANSACTION_STAYS_OPEN,
                        "open-transactions-end",
                        "DELETE_A_TRANSACTION_AND_CUT_ITS_MARKER"),
                arguments(
                        SimWeakening.POINT_OUTLIVES_A_RESTORE,
                        "converges",
                        "BURST ROUND ROUND BACK_UP " + "ELECT ".repeat(6) + "BURST ROUND ROUND ROUND ROUND RESTORE"),
                arguments(
                        SimWeakening.EARLIER_ACCEPTANCE_IS_UNKNOWN,
                        "point-moves",
                        BACKED_UP + "ELECT ".repeat(24) + "BURST " + "ROUND ".repeat(6) + "RESTORE "
                                + "ROUND ".repeat(4) + "ACCEPT_RESTORE_AND_UPGRADE"),
                arguments(
                        SimWeakening.EPOCHS_END_A_RESTORED_WRITERS_DOUBT,
                        "lost-tail-stays-lost",
                        BACKED_UP + "ELECT ".repeat(4) + "ROUND BURST " + "ROUND ".repeat(4)
                                + "RESTORE ROUND ROUND ROUND ACCEPT_RESTORE FAIL_OVER"),
                arguments(
                        SimWeakening.RESTORED_WRITER_MOVES_THE_START,
                        "last-copy-kept",
                        BACKED_UP + "RESTORE ROUND ROUND ROUND DELETE ROUND ROUND ROUND"));
    }

    @ParameterizedTest
    @MethodSource("scenes")
    void aSceneHoldsOnlyWithItsFix(SimWeakening weakening, String promise, String steps) throws Exception {
        assertThat(failures(SimWeakening.NONE, steps)).isEmpty();
        assertThat(failures(weakening, steps)).isNotEmpty().allMatch(failure -> failure.startsWith(promise));
    }

    private static List<String> failures(SimWeakening weakening, String steps) throws Exception {
        return failures(weakening, 0, steps);
    }

    private static List<String> failures(SimWeakening weakening, long first, String steps) throws Exception {
        try (LogSimulation simulation = new LogSimulation(weakening)) {
            return LongStream.range(first, first + SCENE_SEEDS)
                    .mapToObj(seed -> simulation.run(seed, steps))
                    .flatMap(Optional::stream)
                    .toList();
        }
    }

    /** Expected to fail: the writer's unclean election chooses a replica that lacks keys, as it does without Twinlog. */
    @ParameterizedTest
    @EnumSource(names = {"TORN_KEYS_COUNT", "TORN_KEYS_COUNT_WITHOUT_HOOKS"})
    void knownIssueAnElectedReplicaLacksKeys(SimWeakening strict) throws Exception {
        assertThat(failures(strict, "ELECT_A_HALF_COPIED_WRITER"))
                .isNotEmpty()
                .allMatch(failure -> failure.startsWith("elected-whole"));
    }

    /** Expected to fail but for its waiver, with Twinlog's hooks and without. */
    @ParameterizedTest
    @CsvSource({
        "FILE_AN_EPOCH_LATE, one-history, KEPT_TAIL_COUNTS, KEPT_TAIL_COUNTS_WITHOUT_HOOKS",
        "MISS_A_TOMBSTONE, latest-value-kept, MISSED_TOMBSTONE_COUNTS, MISSED_TOMBSTONE_COUNTS_WITHOUT_HOOKS"
    })
    void knownIssueKafkasOwnReplicasDiffer(String scene, String promise, SimWeakening strict, SimWeakening stock)
            throws Exception {
        assertThat(failures(SimWeakening.NONE, scene)).isEmpty();
        for (SimWeakening weakening : List.of(strict, stock)) {
            assertThat(failures(weakening, scene)).isNotEmpty().allMatch(failure -> failure.startsWith(promise));
        }
    }

    @ParameterizedTest
    @CsvSource({
        "4020326, ABSENT_REPLICA_OUTLIVES_A_RESTORE",
        "4079516, TORN_SOURCE_LEAVES_A_TRANSACTION_OPEN",
        "4039743, SHORT_COPY_IS_PUT_BACK",
        "4043119, LATER_GAP_PASSES_FOR_AN_OLD_ONE",
        "10000000000, REST_OF_A_FULL_PUSH_IS_NOT_OWED",
        "10000000003, PUSH_IS_NOT_AWAITED",
        "10000000008, DROPPED_PUSH_COUNTS_AS_TOLD",
        "10000000069, OVERTAKEN_PUSH_IS_TAKEN"
    })
    void aSeedHoldsOnlyWithItsFix(long seed, SimWeakening weakening) throws Exception {
        assertThat(run(SimWeakening.NONE, seed)).isEmpty();
        assertThat(run(weakening, seed)).isPresent();
    }

    /** Expected to fail; journal/bugs/wide-waivers.md says why. */
    @ParameterizedTest
    @CsvSource({"4061998, converges, TORN_SOURCE_LEAVES_A_TRANSACTION_OPEN", "4074768, last-copy-kept, NONE"})
    void knownIssueAnEmptiedReplicaLeavesNoCopy(long seed, String promise, SimWeakening without) throws Exception {
        // That fix only turns the first seed's schedule away from this fault.
        assertThat(run(without, seed))
                .hasValueSatisfying(failure -> assertThat(failure).startsWith(promise));
    }

    /** journal/bugs/after-compaction.md has the schedules. */
    @Test
    void promisesHoldAfterALongOutage() throws Exception {
        try (LogSimulation simulation = new LogSimulation(SimWeakening.NONE)) {
            assertThat(LongStream.of(2013696, 2009449, 2017761, 3014407, 4000796, 5103833)
                            .mapToObj(simulation::run))
                    .allMatch(Optional::isEmpty);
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
        List<Failure> failures =
                broken.isPresent() ? List.of(new Failure(likeliest, broken.get())) : search(weakening, FIRST_SEED);

        assertThat(failures).isNotEmpty();
        System.out.println(weakening + ": " + failures.get(0));
    }

    private static Optional<String> run(SimWeakening weakening, long seed) throws Exception {
        try (LogSimulation simulation = new LogSimulation(weakening)) {
            return simulation.run(seed);
        }
    }

    private static List<Failure> search(SimWeakening weakening, long first) throws Exception {
        return search(weakening, first, SEEDS);
    }

    /** Ends at the first failure. One that is not expected is shrunk. */
    static List<Failure> search(SimWeakening weakening, long first, long seeds) throws Exception {
        AtomicLong next = new AtomicLong(first);
        Callable<Optional<Failure>> worker = () -> {
            try (LogSimulation simulation = new LogSimulation(weakening)) {
                for (long seed = next.getAndIncrement(); seed < first + seeds; seed = next.getAndIncrement()) {
                    Optional<String> broken = simulation.run(seed);
                    if (broken.isPresent()) {
                        next.set(first + seeds);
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
