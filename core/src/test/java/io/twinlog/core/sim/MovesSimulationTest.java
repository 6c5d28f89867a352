package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.sim.LinksWorld.Flaw;
import java.util.List;
import java.util.Objects;
import java.util.function.ToIntFunction;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Moves names between links in a {@link LinksWorld}. It takes the properties of {@link ProtocolSimulationTest}. */
class MovesSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 300);
    private static final long FIRST_SEED = Long.getLong("simulation.from", 0);
    private static final int SEEDS_TO_FIND_A_FLAW = 20_000;

    private record Run(String broken, int moved, int refused, int restored, int vouched, int flips) {}

    @Test
    void givesEachNameOneWriterAndAWholeStandby() {
        Long replay = Long.getLong("simulation.replay");
        if (replay != null) {
            assertThat(new LinksWorld(replay, Flaw.NONE, System.out::println).run().broken)
                    .isNull();
            return;
        }
        List<Run> runs = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    LinksWorld world = new LinksWorld(seed, Flaw.NONE, null).run();
                    String broken =
                            world.broken == null ? "" : "seed " + seed + ": " + world.broken + " " + world.detail;
                    return new Run(broken, world.moved, world.refused, world.restored, world.vouched, world.flips);
                })
                .toList();
        System.out.printf(
                "%d seeds, %d topics moved, %d refusals stored, %d restores, %d moves given up on a word, %d flips%n",
                SEEDS,
                sum(runs, Run::moved),
                sum(runs, Run::refused),
                sum(runs, Run::restored),
                sum(runs, Run::vouched),
                sum(runs, Run::flips));
        assertThat(runs.stream().map(Run::broken).filter(broken -> !broken.isEmpty()))
                .isEmpty();
        assertThat(Math.min(sum(runs, Run::moved), sum(runs, Run::flips))).isGreaterThan(SEEDS);
        assertThat(Math.min(sum(runs, Run::refused), sum(runs, Run::restored))).isGreaterThan(SEEDS / 20);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aFailoverFromBehindAMoveLeavesOneWriter(boolean knowsSide) {
        assertThat(brokenByVouching(Flaw.NONE, knowsSide)).isEmpty();
        assertThat(brokenByVouching(Flaw.WITNESS_FORGETS_MOVES, knowsSide)).contains(LinksWorld.Broken.TWO_WRITERS);
    }

    private static List<LinksWorld.Broken> brokenByVouching(Flaw flaw, boolean knowsSide) {
        return LongStream.range(0, 4)
                .mapToObj(seed -> new LinksWorld(seed, flaw, null).vouchFromBehindAMove(knowsSide).broken)
                .filter(Objects::nonNull)
                .toList();
    }

    private static int sum(List<Run> runs, ToIntFunction<Run> count) {
        return runs.stream().mapToInt(count).sum();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void breaksAPromiseWithoutOneRule(Flaw flaw) {
        var found = LongStream.range(0, SEEDS_TO_FIND_A_FLAW)
                .filter(seed -> new LinksWorld(seed, flaw, null).run().broken == flaw.breaks)
                .findFirst();
        assertThat(found).isPresent();
        System.out.println(flaw + " shows at seed " + found.getAsLong());
    }
}
