package io.twinlog.agent.log;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.log.DroppedMarkers.Dropped;
import io.twinlog.core.link.Mark;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.report.AbortedTransaction;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DroppedMarkersTest {
    private static final Dropped AT_20 =
            new Dropped(new PartitionId(new UUID(0, 1), 0), new AbortedTransaction(7, 0, "topic", 0, 10), 20, 5, false);

    @Test
    void aCommitBeyondThePointIsAbortedLikeItsOtherParts() {
        assertThat(AT_20.isPassedBy(null)).isFalse();
        assertThat(AT_20.isPassedBy(new Position(20, 5))).isFalse();
        assertThat(AT_20.isPassedBy(new Position(30, 4))).isFalse();
    }

    @Test
    void thePointKeepsOneThatItPassedBeforeOrAfterTheElection() {
        assertThat(AT_20.isPassedBy(new Position(21, 5))).isTrue();
        assertThat(AT_20.isPassedBy(new Position(15, 6))).isTrue();
    }

    @Test
    void aLaterTransactionAtTheSameOffsetIsNotTheOneThatItEnded() {
        assertThat(AT_20.ended(AT_20.commit(), 5)).isTrue();
        assertThat(AT_20.ended(AT_20.commit(), 6)).isFalse();
    }

    @Test
    void theNoteStaysUntilThePointHasPassedANewMarker() {
        assertThat(AT_20.hasEndedBy(new Mark(21, 5, 21))).isFalse();
        assertThat(AT_20.hasEndedBy(new Mark(15, 6, 10))).isFalse();
        assertThat(AT_20.hasEndedBy(new Mark(16, 6, 16))).isTrue();
    }
}
