package io.twinlog.lab.drill.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.MetadataSnapshot;
import io.twinlog.lab.sandbox.Usage;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;
import java.util.function.IntUnaryOperator;
import java.util.function.ObjIntConsumer;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class GrowthCheckTest {
    private static final int FLIPS = 50;
    private static final MetadataSnapshot FLAT = new MetadataSnapshot(30_000, 0, 132, 0, 0, 70_000);

    /** One broker's whole snapshot after each flip of a real run. */
    private static final int[] REAL_KB = {
        22, 59, 46, 60, 71, 79, 79, 60, 62, 81, 42, 85, 68, 88, 90, 74, 68, 88, 88, 75, 36, 80, 90, 91, 88, 101, 93, 59,
        64, 80, 80, 91, 91, 88, 103, 87, 78, 89, 89, 84, 84, 88, 88, 88, 93, 80, 70, 68, 38, 83
    };

    /** Each leaves one thing a flip or in two, or about 200 bytes. */
    enum Leak {
        NOTE("metadata_kb", (state, flip) -> times(flip, i -> state.put("absent.101." + i, "x".repeat(190)))),
        LONGER_VALUE("metadata_kb", (state, flip) -> state.put("cuts", "x".repeat(220 * flip))),
        LONGER_PIECES("metadata_kb", (state, flip) -> state.padding = 4 * flip),
        OLD_PIECE("stray_pieces", (state, flip) -> times(flip, i -> state.piece(-1 - i, 2))),
        MARK("marks", (state, flip) -> state.deadMarks = flip),
        HALF_A_MARK("marks", (state, flip) -> state.deadMarks = flip / 2),
        HALF_A_REPEATED_MARK("metadata_kb", (state, flip) -> state.repeatedMarks = flip / 2),
        LANE("stuck_lanes", (state, flip) -> state.stuckLanes = flip),
        LANES_OF_ONE_PIECE("lanes", (state, flip) -> {
            state.stuckLanes = flip;
            state.piece(flip, 1);
            state.stuckLanes = 0;
        });

        final String measure;
        final ObjIntConsumer<SnapshotSketch> plant;

        Leak(String measure, ObjIntConsumer<SnapshotSketch> plant) {
            this.measure = measure;
            this.plant = plant;
        }
    }

    @Test
    void catchesAThreadThatEachFlipLeavesBehind() {
        IntFunction<List<Violation>> leaking = each -> GrowthCheck.judge(IntStream.range(0, 50)
                        .mapToObj(flip -> Map.of("east/101", new Usage(90_000, 100 + each * flip, 400, 0, FLAT)))
                        .toList())
                .violations();
        assertThat(leaking.apply(0)).isEmpty();
        assertThat(leaking.apply(1))
                .flatExtracting(Violation::examples)
                .containsExactly("threads of east/101 went from 115 to 145");
    }

    @Test
    void tellsOneMoreBufferFromALeak() {
        Function<IntUnaryOperator, List<Violation>> heap = kb -> GrowthCheck.judge(IntStream.range(0, 50)
                        .mapToObj(flip -> Map.of("east/191", new Usage(38_000 + kb.applyAsInt(flip), 60, 80, 0, FLAT)))
                        .toList())
                .violations();
        assertThat(heap.apply(flip -> flip < 33 ? 0 : 8_389)).isEmpty();
        assertThat(heap.apply(flip -> 300 * flip)).hasSize(1);
    }

    @Test
    void passesTheSwingsOfMetadataWhichTheSizeOfTheWholeSnapshotTakesForALeak() {
        int falseAlarms = 0;
        for (int seed = 0; seed < 200; seed++) {
            List<Usage> run = run(seed, (state, flip) -> {});
            assertThat(judge(run)).as("seed %d", seed).isEmpty();
            falseAlarms += wholeSnapshotGrew(run) ? 1 : 0;
        }
        assertThat(falseAlarms).isPositive();
    }

    @ParameterizedTest
    @EnumSource
    void catchesASmallLeakOfMetadataUnderThoseSwings(Leak leak) {
        for (int seed = 0; seed < 20; seed++) {
            assertThat(judge(run(seed, leak.plant)))
                    .as("seed %d", seed)
                    .flatExtracting(Violation::examples)
                    .anyMatch(example -> example.startsWith(leak.measure + " of east/101 went from"));
        }
    }

    @Test
    void catchesEveryLeakThatTheWholeSnapshotShowsWhenNothingSwings() {
        for (int each = 0; each <= 2_000; each += 10) {
            int bytes = each;
            List<Usage> run = IntStream.range(0, FLIPS)
                    .mapToObj(flip -> {
                        SnapshotSketch state = new SnapshotSketch(new Random(0));
                        times(20, i -> state.piece(flip, 12));
                        state.put("outbox", "x".repeat(bytes * flip));
                        return usage(state);
                    })
                    .toList();
            assertThat(wholeSnapshotGrew(run) && judge(run).isEmpty())
                    .as("%d bytes a flip were missed", bytes)
                    .isFalse();
        }
    }

    @Test
    void catchesPiecesThatEachGainAMarkAFlipOnAPairsEightNodes() {
        // 48 pieces, and 17 bytes a mark.
        long bytes = 48 * 17;
        for (int seed = 0; seed < 20; seed++) {
            Random random = new Random(seed);
            List<Map<String, Usage>> run = IntStream.range(0, FLIPS)
                    .mapToObj(flip -> IntStream.range(0, 8)
                            .boxed()
                            .collect(Collectors.toMap(
                                    node -> "node-" + node,
                                    node -> withWholeSize(
                                            FLAT, 1_000L * REAL_KB[random.nextInt(FLIPS)] + bytes * flip))))
                    .toList();

            assertThat(GrowthCheck.judge(run).violations())
                    .as("seed %d", seed)
                    .flatExtracting(Violation::examples)
                    .anyMatch(example -> example.startsWith("snapshot_kb"));
        }
    }

    @Test
    void countsPiecesBeyondTheLimit() {
        SnapshotSketch state = new SnapshotSketch(new Random(0));
        times(64, i -> state.piece(1, 12));
        assertThat(usage(state).metadata().strayPieces()).isZero();
        times(20, i -> state.piece(1, 12));
        assertThat(usage(state).metadata().strayPieces()).isEqualTo(20);
    }

    @Test
    void readsARealBrokersSnapshotWith36Pieces() throws IOException {
        try (InputStream file = getClass().getResourceAsStream("fifty-flips.checkpoint")) {
            assertThat(MetadataSnapshot.of(file.readAllBytes()))
                    .isEqualTo(new MetadataSnapshot(28_157, 0, 132, 1, 0, 60_938));
        }
    }

    @Test
    void refusesASnapshotThatShowsNoLink() {
        SnapshotSketch state = new SnapshotSketch(new Random(0));
        state.put("", "");
        assertThatThrownBy(() -> usage(state)).isInstanceOf(Refusal.class).hasMessageContaining("shows no link");
    }

    @Test
    void countsOnlyASwitchoversReport() {
        Function<String, Long> withReport = kind -> {
            SnapshotSketch state = new SnapshotSketch(new Random(0));
            state.report(kind, 25_000);
            return usage(state).metadata().bytes();
        };
        long without = usage(new SnapshotSketch(new Random(0))).metadata().bytes();
        assertThat(withReport.apply("FAILOVER")).isEqualTo(without);
        assertThat(withReport.apply("REJOIN")).isEqualTo(without);
        assertThat(withReport.apply("SWITCHOVER")).isGreaterThanOrEqualTo(without + 25_000);
    }

    /** One node's samples. They find the point anywhere in its cycle, have real sizes, and every fifth flip is a failover. */
    private static List<Usage> run(int seed, ObjIntConsumer<SnapshotSketch> leak) {
        Random random = new Random(seed);
        return IntStream.range(0, FLIPS)
                .mapToObj(flip -> {
                    SnapshotSketch state = new SnapshotSketch(random);
                    leak.accept(state, flip);
                    times(1 + random.nextInt(64), i -> state.piece(flip, i == 0 ? 132 : 1 + random.nextInt(40)));
                    int lists = random.nextInt(15_000);
                    boolean failover = flip % 5 == 4;
                    boolean stale = flip % 5 == 0 && random.nextBoolean();
                    state.report(failover || stale ? "FAILOVER" : "SWITCHOVER", failover || stale ? lists : 500);
                    if (failover && random.nextInt(4) == 0) {
                        state.put("outbox", "x".repeat(2 * lists));
                    }
                    return withWholeSize(usage(state).metadata(), 1_000L * REAL_KB[random.nextInt(FLIPS)]);
                })
                .toList();
    }

    private static Usage withWholeSize(MetadataSnapshot rest, long bytes) {
        var metadata = new MetadataSnapshot(
                rest.bytes(), rest.strayPieces(), rest.marks(), rest.lanes(), rest.stuckLanes(), bytes);
        return new Usage(90_000, 100, 400, 0, metadata);
    }

    private static Usage usage(SnapshotSketch state) {
        return new Usage(90_000, 100, 400, 0, MetadataSnapshot.of(state.bytes()));
    }

    private static List<Violation> judge(List<Usage> run) {
        return GrowthCheck.judge(
                        run.stream().map(usage -> Map.of("east/101", usage)).toList())
                .violations();
    }

    /** The same rule on the size of the file, with a slack of 4 KB. */
    private static boolean wholeSnapshotGrew(List<Usage> run) {
        long early = median(run.subList(10, 20));
        long middle = median(run.subList(20, 40));
        long late = median(run.subList(40, 50));
        return 2 * Math.min(middle - early, late - middle) > early / 10 + 4;
    }

    private static long median(List<Usage> part) {
        return part.stream()
                .mapToLong(usage -> usage.metadata().wholeBytes() / 1_000)
                .sorted()
                .toArray()[part.size() / 2];
    }

    private static void times(int count, IntConsumer action) {
        IntStream.range(0, count).forEach(action);
    }
}
