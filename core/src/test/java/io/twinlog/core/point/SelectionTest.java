package io.twinlog.core.point;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.PointCalls.Commit;
import io.twinlog.core.point.PointCalls.Input;
import io.twinlog.core.point.Stretch.Entry;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;

/** What the simulation seldom or never meets. */
class SelectionTest {
    private static final PartitionId FIRST = new PartitionId(new UUID(0, 1), 0);
    private static final PartitionId SECOND = new PartitionId(new UUID(0, 1), 1);
    private static final PartitionId OFFSETS = new PartitionId(Shadow.OFFSETS.pointId(), 0);
    private static final PartitionId LOG = new PartitionId(Shadow.TRANSACTIONS.pointId(), 0);
    private static final int END = 100;
    private static final long SEEN_NANOS = 10;

    private final SimClock clock = new SimClock(1);
    private final Layout layout = SimLayout.of(
            List.of(
                    new SimLog(clock, "linked", FIRST),
                    new SimLog(clock, "linked", SECOND),
                    new SimLog(clock, Shadow.OFFSETS.sourceTopic(), OFFSETS),
                    new SimLog(clock, "transactions", LOG)),
            log -> new Layout.Leader(0, 0));
    private final InputEpochs epochs = new InputEpochs(() -> SEEN_NANOS);
    private final Map<PartitionId, Stretch> stretches = new HashMap<>();

    @Test
    void leavesOutACommitThatReadPastATransactionWhoseMarkerHasNotArrived() {
        arrived(LOG, END, commit(5, 7, Map.of("linked", List.of(1), Shadow.OFFSETS.sourceTopic(), List.of(0))));
        arrived(OFFSETS, END, new Entry(at(3), 7, 0, null, new Input(0, 7, "linked", 0, 41, 0)), marker(4, 7, 0));
        arrived(SECOND, END, marker(20, 7, 0));

        arrived(FIRST, 40);
        assertThat(select().marks()).containsEntry(SECOND, new Mark(20, 0, 19));

        arrived(FIRST, 41);
        assertThat(select().marks()).containsEntry(SECOND, at(END));
    }

    @Test
    void doubtsAnInputThatWasReadAfterAnElection() {
        arrived(OFFSETS, END, new Entry(at(3), 7, 0, null, new Input(0, 7, "linked", 0, 41, 1)));
        arrived(FIRST, END);
        epochs.add(SEEN_NANOS + 1, Map.of(FIRST, 1));

        Selection selection = select();

        assertThat(selection.keepsAny()).isFalse();
        assertThat(selection.doubtful()).containsExactly(FIRST);
    }

    @Test
    void believesAnInputWithoutAnEpochOnlyOnceALaterBeatShowsNoElection() {
        arrived(OFFSETS, END, new Entry(at(3), 7, 0, null, new Input(0, 7, "linked", 0, 41, -1)));
        arrived(FIRST, END);

        epochs.add(SEEN_NANOS - 1, Map.of(FIRST, 0));
        assertThat(select().keepsAny()).isFalse();

        epochs.add(SEEN_NANOS + 1, Map.of(FIRST, 1));
        assertThat(select().keepsAny()).isFalse();

        epochs.add(SEEN_NANOS + 1, Map.of(FIRST, 0));
        assertThat(select().keepsAny()).isTrue();
    }

    @Test
    void doesNotTakeTheMarkerOfALaterProducerEpoch() {
        arrived(LOG, END, commit(5, 7, Map.of("linked", List.of(0))));
        arrived(FIRST, END, marker(20, 7, 1));

        Selection selection = select();

        assertThat(selection.keepsAny()).isFalse();
        assertThat(selection.doubtful()).containsExactly(FIRST);
    }

    @Test
    void waitsForAPartitionThatIsNotHereYetButNotForAnUnlinkedTopic() {
        arrived(LOG, END, commit(5, 7, Map.of("linked", List.of(0, 2))), commit(6, 8, Map.of("other", List.of(0))));
        arrived(FIRST, END, marker(20, 7, 0));

        Selection selection = select();

        assertThat(selection.marks()).containsEntry(FIRST, new Mark(20, 0, 19));
        assertThat(selection.behind()).isEqualTo(Map.of(Lanes.of(LOG, 7), at(5)));
    }

    private Selection select() {
        return new Selection(layout, stretches, epochs);
    }

    private void arrived(PartitionId partition, long stableOffset, Entry... entries) {
        stretches.put(partition, new Stretch(partition, List.of(entries), new Mark(END, 0, stableOffset), 0, false));
    }

    private static Entry commit(long offset, long producerId, Map<String, List<Integer>> partitions) {
        return new Entry(at(offset), producerId, 0, new Commit(0, producerId, producerId, partitions), null);
    }

    private static Entry marker(long offset, long producerId, int producerEpoch) {
        return new Entry(new Mark(offset, 0, offset - 1), producerId, producerEpoch, null, null);
    }

    private static Mark at(long offset) {
        return new Mark(offset, 0, offset);
    }
}
