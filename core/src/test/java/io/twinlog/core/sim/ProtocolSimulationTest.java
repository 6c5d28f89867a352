package io.twinlog.core.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Runs the real leases, witness and driver in a simulated world. {@code -Dsimulation.seeds=N} runs more seeds, and
 * {@code -Dsimulation.replay=SEED} prints one run; add {@code -Dsimulation.zeroLoss=true} for a zero-loss seed.
 */
class ProtocolSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 4000);
    private static final long FIRST_SEED = Long.getLong("simulation.from", 0);
    private static final int SEEDS_TO_FIND_A_WEAKENING = 20_000;

    /** Tried first, since the search for a rare fault takes long. A change of the protocol can outdate them. */
    private static final Map<Weakening, Integer> LAST_FOUND = Map.ofEntries(
            Map.entry(Weakening.ABORT_ON_TIMEOUT, 13134),
            Map.entry(Weakening.OFFER_TAKEN_UNSEEN, 3126),
            Map.entry(Weakening.INVITATION_NOT_STORED, 1029),
            Map.entry(Weakening.FAILOVER_PASSES_FOR_OFFER, 13145),
            Map.entry(Weakening.LEASELESS, 1252),
            Map.entry(Weakening.ALONE_AFTER_HANDOVER, 13148),
            Map.entry(Weakening.ALONE_AFTER_ANY_FAILOVER, 13273),
            Map.entry(Weakening.STORED_STATE_GRANTS, 19375),
            Map.entry(Weakening.NEW_CLUSTER_IS_OPEN, 8754),
            Map.entry(Weakening.WITNESS_GRANTS_BOTH, 1380),
            Map.entry(Weakening.RESTORED_WRITER_STAYS, 660),
            Map.entry(Weakening.STANDBYS_LEASE_WAITED_OUT, 4386),
            Map.entry(Weakening.LOSS_ENDS_AT_LAST_GRANT, 16253),
            Map.entry(Weakening.CUT_LINE_IS_SILENCE, 635),
            Map.entry(Weakening.RESUMES_BY_OWN_GRANTS, 3416),
            Map.entry(Weakening.HOLDS_BY_METADATA, 13175),
            Map.entry(Weakening.STANDBY_GRANTS_DEGRADED, 18342),
            Map.entry(Weakening.WITNESS_FORGETS_DEGRADING, 2056),
            Map.entry(Weakening.SILENCE_CONFIRMS_HOLDING, 8806),
            Map.entry(Weakening.LEVEL_AT_ONCE, 13132),
            Map.entry(Weakening.SETTING_IS_HARMLESS, 13126),
            Map.entry(Weakening.STALE_HELLO, 18134),
            Map.entry(Weakening.WITNESS_SEALED_FIRST, 19470),
            Map.entry(Weakening.WITNESS_FORGETS_GRANTS, 6345),
            Map.entry(Weakening.CONTROLLER_FORGETS_GRANTS, 11890),
            Map.entry(Weakening.ONLY_WITNESS_WAITED_OUT, 1882),
            Map.entry(Weakening.ONLY_STANDBY_WAITED_OUT, 8754),
            Map.entry(Weakening.DEPOSED_GRANTS, 5630),
            Map.entry(Weakening.SILENCE_CONFIRMS_FENCE, 19595),
            Map.entry(Weakening.SILENCE_CONFIRMS_LINK, 13181));

    @Test
    void keepsEveryPromiseAndConverges() {
        Long replay = Long.getLong("simulation.replay");
        if (replay != null) {
            World.Theme theme = Boolean.getBoolean("simulation.zeroLoss") ? World.Theme.ZERO_LOSS : null;
            assertThat(new World(replay, Weakening.NONE, theme, System.out::println).run().violation)
                    .isNull();
            return;
        }
        LongAdder switchovers = new LongAdder();
        LongAdder failovers = new LongAdder();

        LongAdder takenBack = new LongAdder();
        LongAdder restores = new LongAdder();
        LongAdder automatic = new LongAdder();
        LongAdder resumed = new LongAdder();
        LongAdder offers = new LongAdder();
        LongAdder offersTakenBack = new LongAdder();
        LongAdder waived = new LongAdder();
        LongAdder lossless = new LongAdder();
        LongAdder degradings = new LongAdder();
        List<String> broken = LongStream.range(FIRST_SEED, FIRST_SEED + SEEDS)
                .parallel()
                .mapToObj(seed -> {
                    Promises promises = new World(seed, Weakening.NONE, null).run();
                    switchovers.add(promises.switchovers);
                    failovers.add(promises.failovers);
                    takenBack.add(promises.takenBack);
                    restores.add(promises.restores);
                    automatic.add(promises.automatic);
                    lossless.add(promises.holds.lossless);
                    degradings.add(promises.holds.degradings);
                    resumed.add(promises.resumed);
                    offers.add(promises.offers);
                    offersTakenBack.add(promises.offersTakenBack);
                    waived.add(promises.oneWriterWaived ? 1 : 0);
                    return promises.violation == null ? null : "seed " + seed + ": " + promises.violation;
                })
                .filter(Objects::nonNull)
                .collect(Collectors.toCollection(ArrayList::new));
        // Few failovers of those seeds are lossless, so more seeds have only that theme.
        broken.addAll(LongStream.range(FIRST_SEED + SEEDS, FIRST_SEED + SEEDS + SEEDS / 8)
                .parallel()
                .mapToObj(seed -> {
                    Promises promises = new World(seed, Weakening.NONE, World.Theme.ZERO_LOSS, null).run();
                    lossless.add(promises.holds.lossless);
                    return promises.violation == null ? null : "zero-loss seed " + seed + ": " + promises.violation;
                })
                .filter(Objects::nonNull)
                .toList());

        System.out.printf(
                "%d seeds, %s switchovers, %s failovers (%s automatic, %s lossless), %s degraded periods, %s handovers taken back, %s clusters that forgot, %s runs with P2 waived%n",
                SEEDS, switchovers, failovers, automatic, lossless, degradings, takenBack, restores, waived);
        assertThat(broken).isEmpty();
        assertThat(switchovers.sum()).isGreaterThan(SEEDS * 3 / 8);
        System.out.printf("%s handovers in one message, %s of them taken back%n", offers, offersTakenBack);
        assertThat(offers.sum()).isGreaterThan(SEEDS / 10);
        assertThat(offersTakenBack.sum()).isGreaterThan(SEEDS / 100);
        assertThat(failovers.sum()).isGreaterThan(SEEDS / 2);
        assertThat(restores.sum()).isGreaterThan(SEEDS / 10);
        assertThat(automatic.sum()).isGreaterThan(SEEDS / 100);
        assertThat(takenBack.sum()).isGreaterThan(resumed.sum());
        assertThat(resumed.sum()).isPositive();
        assertThat(lossless.sum()).isGreaterThan(SEEDS / 30);
        assertThat(degradings.sum()).isGreaterThan(SEEDS / 30);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void breaksAPromiseWhenOneRuleIsWeakened(Weakening weakening) {
        LongPredicate breaks = seed -> {
            var violation = new World(seed, weakening, null).run().violation;
            return violation != null && violation.invariant() == weakening.breaks();
        };
        if (!breaks.test(LAST_FOUND.getOrDefault(weakening, 0))) {
            OptionalLong found = LongStream.range(0, SEEDS_TO_FIND_A_WEAKENING)
                    .parallel()
                    .filter(breaks)
                    .findAny();
            assertThat(found).isPresent();
            System.out.printf("%s is broken by seed %d%n", weakening, found.getAsLong());
        }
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
