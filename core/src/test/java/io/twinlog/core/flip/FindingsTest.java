package io.twinlog.core.flip;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.report.AbortedTransaction;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class FindingsTest {
    private static final PartitionId CLOSED = new PartitionId(new UUID(1, 1), 0);
    private static final List<LocalCluster.Topic> TOPICS = List.of(new LocalCluster.Topic("t", CLOSED.topic(), 1));
    private static final Positions START = new Positions(Map.of(CLOSED, new Position(20, -1)));

    @Test
    void aLateCutKeepsItsStartOnlyAfterAnEarlyDeletion() {
        assertThat(lateCut(true).starts()).isEqualTo(START);
        assertThat(lateCut(false).starts()).isEqualTo(Positions.NONE);
    }

    @Test
    void aLosslessFailoverCallsAbortedOnlyWhatACoordinatorAborts() {
        var aborted = new AbortedTransaction(1, 0, "t", 0, 10);
        var unheard = new AbortedTransaction(2, 0, "t", 0, 11);
        Findings found = new Findings();
        found.add(new Steps.Cut(START, List.of(aborted, unheard), List.of()));

        assertThat(found.toEnds(begun(Ending.LOSSLESS_FAILOVER), Set.of(1L), Set.of(CLOSED))
                        .abortedProducers())
                .containsExactly(1L);
        assertThat(found.aborted).containsExactly(aborted);
        assertThat(found.unjudged).containsExactly(unheard);

        found.toEnds(begun(Ending.LOSSLESS_FAILOVER), Set.of(1L, 2L), Set.of(CLOSED));
        assertThat(found.aborted).containsExactly(aborted, unheard);
    }

    /** As in a {@link Promotion}, only the stored cuts and the report's gaps reach the late cut. */
    private static Cuts lateCut(boolean deletedEarly) {
        Findings first = new Findings();
        first.add(new Steps.Gaps(List.of(), deletedEarly));
        first.keepStartsThatRanAhead(TOPICS, Set.of());
        Cuts opened = first.toCuts(begun(Ending.LOSSY_FAILOVER), Set.of(CLOSED));

        Findings late = new Findings();
        late.gaps = first.gaps;
        Positions cut = new Positions(Map.of(CLOSED, new Position(100, 1)));
        late.add(new Steps.Cut(cut, List.of(), List.of(), Map.of(), START));
        late.keepStartsThatRanAhead(TOPICS, opened.starts().byPartition().keySet());
        return late.toCuts(begun(Ending.LOSSY_FAILOVER), opened.pending());
    }

    private static Cuts begun(Ending ending) {
        return new Cuts(2, ending, Positions.NONE, Set.of());
    }
}
