package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.point.OrderedPair.Weakened;
import java.util.OptionalLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Asks again and again what a lossy failover would make of a standby that is in order, or was. {@code -Dsimulation.seeds=N} runs more. */
class OrderSimulationTest {
    private static final int SEEDS = Integer.getInteger("simulation.seeds", 1000);

    @Test
    void everyFailoverKeepsCommitsWholeAndWhatReadersSaw() {
        long owed = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            OrderedPair pair = new OrderedPair(seed, Weakened.NONE);
            assertThat(pair.run()).as("seed %d", seed).isEmpty();
            owed += pair.owed;
        }
        assertThat(owed).isGreaterThan(SEEDS);
    }

    @Test
    void soItDoesWithMarkersBesideTheirDecisionIfThePartitionsAreAsked() {
        long asked = 0;
        long closed = 0;
        for (long seed = 0; seed < SEEDS; seed++) {
            OrderedPair pair = new OrderedPair(seed, Weakened.EARLY_MARKERS);
            assertThat(pair.run()).as("seed %d", seed).isEmpty();
            asked += pair.asked;
            closed += pair.closedToAsk;
        }
        System.out.printf("Parts committed for another's marker: %d. Logs closed for want of one: %d%n", asked, closed);
        assertThat(asked).isGreaterThan(SEEDS / 10);
    }

    @ParameterizedTest
    @EnumSource(
            value = Weakened.class,
            mode = EnumSource.Mode.EXCLUDE,
            names = {"NONE", "EARLY_MARKERS"})
    void someFailoverDoesNotWhenOneRuleIsWeakened(Weakened rule) {
        OptionalLong seed = LongStream.range(0, 5000)
                .filter(each -> new OrderedPair(each, rule).run().isPresent())
                .findFirst();
        assertThat(seed).isPresent();
        System.out.printf(
                "%s, seed %d: %s%n",
                rule,
                seed.getAsLong(),
                new OrderedPair(seed.getAsLong(), rule).run().orElseThrow());
    }
}
