package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Runs the real leases, witness and driver in a simulated world. {@code -Dsimulation.seeds=N} runs more seeds, and
 * {@code -Dsimulation.replay=SEED} prints one run.
 */
class ProtocolSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 3000);
    private static final long FIRST_SEED = Long.getLong("simulation.from", 0);
    private static final int SEEDS_TO_FIND_A_WEAKENING = 20_000;
    private static final String REMEMBERED_SEEDS = "weakening-seeds.properties";

    @Test
    void keepsEveryPromiseAndConverges() {
        Long replay = Long.getLong("simulation.replay");
        if (replay != null) {
            assertThat(new World(replay, Weakening.NONE, System.out::println).run().violation)
                    .isNull();
            return;
        }
        LongAdder switchovers = new LongAdder();
        LongAdder failovers = new LongAdder();

        LongAdder takenBack = new LongAdder();
        LongAdder restores = new LongAdder();
        LongAdder automatic = new LongAdder();
        LongAdder resumed = new LongAdder();
        LongAdder waived = new LongAdder();
        LongAdder leasedBackups = new LongAdder();
        LongAdder timedOut = new LongAdder();
        LongAdder withdrawn = new LongAdder();
        LongAdder lossless = new LongAdder();
        LongAdder degradings = new LongAdder();
        LongAdder stops = new LongAdder();
        LongAdder basings = new LongAdder();
        List<String> broken = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    World world = new World(seed, Weakening.NONE, null);
                    Promises promises = world.run();
                    lossless.add(world.receipts.lossless);
                    degradings.add(world.receipts.degradings);
                    stops.add(world.order.stops);
                    basings.add(world.order.basings);
                    switchovers.add(promises.switchovers);
                    failovers.add(promises.failovers);
                    takenBack.add(promises.takenBack);
                    restores.add(promises.restores);
                    automatic.add(promises.automatic);
                    resumed.add(promises.resumed);
                    withdrawn.add(promises.withdrawn);
                    timedOut.add(promises.timedOut);
                    leasedBackups.add(promises.backupHeldLease ? 1 : 0);
                    waived.add(promises.oneWriterWaived ? 1 : 0);
                    return promises.violation == null ? null : "seed " + seed + ": " + promises.violation;
                })
                .filter(Objects::nonNull)
                .toList();

        System.out.printf(
                "%d seeds, %s switchovers, %s failovers (%s automatic, %s lossless), %s degraded periods, %s handovers taken back, %s clusters that forgot, %s runs with a known backup on a lease, %s runs with P2 waived%n",
                SEEDS,
                switchovers,
                failovers,
                automatic,
                lossless,
                degradings,
                takenBack,
                restores,
                leasedBackups,
                waived);
        assertThat(broken).isEmpty();
        assertThat(switchovers.sum()).isGreaterThan(SEEDS / 2);
        assertThat(failovers.sum()).isGreaterThan(SEEDS / 2);
        assertThat(restores.sum()).isGreaterThan(SEEDS / 10);
        assertThat(automatic.sum()).isGreaterThan(SEEDS / 100);
        assertThat(takenBack.sum()).isGreaterThan(resumed.sum());
        assertThat(resumed.sum()).isPositive();
        assertThat(withdrawn.sum()).isPositive();

        assertThat(lossless.sum()).isGreaterThan(SEEDS / 40);
        assertThat(degradings.sum()).isGreaterThan(SEEDS / 10);
        assertThat(Math.min(stops.sum(), basings.sum())).isGreaterThan(SEEDS / 100);
        assertThat(leasedBackups.sum()).isGreaterThan(SEEDS / 200);
        assertThat(timedOut.sum()).isGreaterThan(SEEDS / 200);
    }

    /** {@code -Dsimulation.weakenings=REGEX} chooses some. */
    static Stream<Weakening> weakenings() {
        String chosen = System.getProperty("simulation.weakenings", ".*");
        return Stream.of(Weakening.values())
                .filter(rule -> rule != Weakening.NONE
                        && !rule.hasStory()
                        && rule.name().matches(chosen));
    }

    @ParameterizedTest
    @MethodSource("weakenings")
    void breaksAPromiseWhenOneRuleIsWeakened(Weakening weakening) throws IOException {
        String remembered = rememberedSeeds().getProperty(weakening.name());
        if (remembered != null && catches(Long.parseLong(remembered), weakening)) {
            return;
        }
        OptionalLong found = LongStream.range(0, SEEDS_TO_FIND_A_WEAKENING)
                .parallel()
                .filter(seed -> catches(seed, weakening))
                .findAny();

        assertThat(found).isPresent();
        System.out.printf("For %s: %s=%d%n", REMEMBERED_SEEDS, weakening, found.getAsLong());
    }

    private static boolean catches(long seed, Weakening weakening) {
        var violation = new World(seed, weakening, null).run().violation;
        return violation != null && violation.invariant() == weakening.breaks();
    }

    /** These only save the search. A change of the protocol's messages gives each seed another run. */
    private static Properties rememberedSeeds() throws IOException {
        Properties seeds = new Properties();
        try (InputStream stored = ProtocolSimulationTest.class.getResourceAsStream("/" + REMEMBERED_SEEDS)) {
            seeds.load(stored);
        }
        return seeds;
    }

    @Test
    void replaysARunFromItsSeed() {
        List<String> first = new ArrayList<>();
        List<String> second = new ArrayList<>();

        new World(7, Weakening.NONE, first::add).run();
        new World(7, Weakening.NONE, second::add).run();

        assertThat(first).hasSizeGreaterThan(20).isEqualTo(second);
    }
}
