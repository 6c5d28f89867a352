package io.twinlog.lab.drill.check;

import static io.twinlog.lab.drill.record.Clock.SECOND_US;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.drill.plan.Neighbour;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.plan.Step;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import io.twinlog.lab.drill.record.NeighboursRecord;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.record.Timeline.Flip;
import io.twinlog.lab.drill.record.Timeline.Rejoin;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class NeighbourCheckTest {
    private static final List<Long> BOTH = List.of(1L, 2L);
    private static final List<Long> FIRST = List.of(1L);

    @Test
    void catchesACommitThatIsTornUndoneOrRepeated() {
        assertThat(brokenByTwoCommits(List.of(BOTH, BOTH), 2)).isEmpty();
        assertThat(List.of(
                        brokenByTwoCommits(List.of(BOTH, FIRST), 2),
                        brokenByTwoCommits(List.of(BOTH, BOTH), 1),
                        brokenByTwoCommits(List.of(FIRST, FIRST), 1),
                        brokenByTwoCommits(List.of(BOTH, List.of(1L, 2L, 2L)), 2)))
                .containsOnly(List.of("neighbour-whole"));
    }

    /** West hands over or is lost at second 50, and is back at second 90. */
    @ParameterizedTest
    @CsvSource({
        "SWITCHOVER,        WEST, false, UNKNOWN,   49, 52, false",
        "FAILOVER,          WEST, false, UNKNOWN,   49, 95, true",
        "FAILOVER,          WEST, false, UNKNOWN,   91, 92, false",
        "FAILOVER,          EAST, false, UNKNOWN,   49, 52, false",
        "FAILOVER,          EAST, false, COMMITTED, 49, 80, false",
        "FAILOVER_ISOLATED, WEST, false, COMMITTED, 49, 80, false",
        "FAILOVER_ISOLATED, WEST, true,  COMMITTED, 49, 80, true"
    })
    void excusesOnlyTheLossOfItsOwnRegion(
            Step step, Site site, boolean linked, Outcome outcome, int began, int done, boolean excused) {
        List<Ended> told = List.of(ended(1, outcome, began, done));
        var record = new NeighboursRecord(new Neighbour(site, linked, 2), told, List.of(FIRST, FIRST), 1);

        assertThat(broken(step, record)).isEqualTo(excused ? List.of() : List.of("neighbour-left-alone"));
    }

    private static List<String> brokenByTwoCommits(List<List<Long>> partitions, long offset) {
        List<Ended> told = List.of(ended(1, Outcome.COMMITTED, 48, 49), ended(2, Outcome.COMMITTED, 49, 52));
        return broken(
                Step.FAILOVER, new NeighboursRecord(new Neighbour(Site.WEST, false, 1), told, partitions, offset));
    }

    private static Ended ended(long number, Outcome outcome, int began, int done) {
        return new Ended(number, 2, outcome, began * SECOND_US, done * SECOND_US, done * SECOND_US);
    }

    private static List<String> broken(Step step, NeighboursRecord record) {
        Flip flip = new Flip(step, Site.EAST, 50 * SECOND_US, 53 * SECOND_US, Map.of(), Map.of(), Map.of());
        Rejoin rejoin = new Rejoin(Site.WEST, 80 * SECOND_US, 90 * SECOND_US, Map.of(), Map.of());
        Timeline timeline = new Timeline(0, 100 * SECOND_US, List.of(flip), List.of(rejoin), List.of(), List.of());
        return NeighbourCheck.judge(timeline, List.of(record)).violations().stream()
                .map(Violation::rule)
                .toList();
    }
}
