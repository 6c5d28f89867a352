package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class SourceCompactionTest {
    private final SourceCompaction compaction = new SourceCompaction();

    private static Alignment.Log source(long cleanedBelow, long end) {
        return new Alignment.Log(new Lineage(0, end, List.of()), cleanedBelow, Alignment.Log.NO_CONFLICT);
    }

    @Test
    void aHoleTellsWhatTheCheckpointDoesNot() {
        assertThat(compaction.cleanedBelow(1, source(0, 90))).isZero();
        assertThat(compaction.overtakes(50, 50)).isFalse();

        assertThat(compaction.overtakes(50, 53)).isTrue();
        assertThat(compaction.cleanedBelow(1, source(0, 90))).isEqualTo(53);
    }

    @Test
    void aCopyFromNothingPassesOnlyTheHolesThatItsSourceHadThen() {
        compaction.startsFromNothing(1, source(80, 90));

        assertThat(compaction.overtakes(50, 53)).isFalse();
        assertThat(compaction.cleanedBelow(1, source(80, 120))).isZero();
        assertThat(compaction.overtakes(89, 91)).isTrue();
    }

    @Test
    void anotherReplicaMayHaveRemovedOtherTombstones() {
        compaction.startsFromNothing(1, source(80, 90));

        assertThat(compaction.cleanedBelow(2, source(0, 90))).isZero();
        assertThat(compaction.overtakes(50, 53)).isTrue();
    }

    @Test
    void soMayTheSameOneOnceItHasCleanedAgain() {
        compaction.startsFromNothing(1, source(80, 90));

        assertThat(compaction.cleanedBelow(1, source(85, 90))).isEqualTo(85);
    }
}
