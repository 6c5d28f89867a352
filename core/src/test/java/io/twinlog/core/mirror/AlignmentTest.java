package io.twinlog.core.mirror;

import static io.twinlog.core.mirror.LineageTest.lineage;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.mirror.Alignment.Log;
import io.twinlog.core.mirror.Alignment.Restart;
import org.junit.jupiter.api.Test;

class AlignmentTest {
    private static final int NEW = EpochBands.firstEpoch(1);

    private static Alignment align(Lineage copy, long copyCleaned, Lineage source, long sourceCleaned, long cut) {
        return Alignment.of(
                new Log(copy, copyCleaned, Log.NO_CONFLICT), new Log(source, sourceCleaned, Log.NO_CONFLICT), 1, cut);
    }

    @Test
    void anEpochThatWasWrittenTwiceIsDroppedFromItsEarlierStart() {
        Lineage copy = lineage(0, 105, 1, 0, NEW, 104);
        Lineage source = lineage(0, 300, 1, 0, NEW, 166);

        assertThat(source.begunEarlierIn(copy.eras())).containsExactly(new Lineage.Era(NEW, 104));
        assertThat(copy.begunEarlierIn(source.eras())).isEmpty();
        assertThat(Alignment.of(new Log(copy, 0, Log.NO_CONFLICT), new Log(source, 0, 104), 2, -1))
                .isEqualTo(new Alignment(104, Restart.NONE));
    }

    @Test
    void aPrefixGoesOn() {
        assertThat(align(lineage(0, 50, 1, 0), 40, lineage(0, 90, 1, 0), 50, -1))
                .isEqualTo(new Alignment(50, Restart.NONE));
    }

    @Test
    void theSuffixCanStartBelowTheCut() {
        assertThat(align(lineage(0, 200, 1, 0, 5, 70), 0, lineage(0, 150, 1, 0, NEW, 100), 0, 100))
                .isEqualTo(new Alignment(70, Restart.NONE));
    }

    @Test
    void theCutFindsASuffixThatRetentionHasHidden() {
        assertThat(align(lineage(0, 200, 1, 0), 0, lineage(300, 400, NEW, 300), 0, 100))
                .isEqualTo(new Alignment(100, Restart.GAP));
    }

    @Test
    void theCutDoesNotApplyToACopyThatHasPassedIt() {
        assertThat(align(lineage(150, 350, NEW, 150), 0, lineage(300, 400, NEW, 300), 0, 100))
                .isEqualTo(new Alignment(350, Restart.NONE));
    }

    @Test
    void anEmptyCopyBeyondTheCutHasNoSuffix() {
        assertThat(align(lineage(300, 300), 0, lineage(300, 400, NEW, 300), 0, 100))
                .isEqualTo(new Alignment(300, Restart.NONE));
    }

    @Test
    void retentionThatOvertakesTheCopyLeavesAGap() {
        assertThat(align(lineage(0, 50, 1, 0), 0, lineage(70, 90, 1, 70), 0, -1))
                .isEqualTo(new Alignment(50, Restart.GAP));
    }

    @Test
    void aCopyThatMayHaveMissedATombstoneStartsAgain() {
        assertThat(align(lineage(0, 50, 1, 0), 0, lineage(0, 90, 1, 0), 51, -1).restart())
                .isEqualTo(Restart.SOURCE_CLEANED);
    }

    @Test
    void anEmptyCopyCannotHaveMissedATombstone() {
        assertThat(align(lineage(0, 0), 0, lineage(0, 90, 1, 0), 80, -1).restart())
                .isEqualTo(Restart.NONE);
    }

    @Test
    void aCopyCompactedWithItsSuffixStartsAgain() {
        assertThat(align(lineage(0, 200, 1, 0), 101, lineage(0, 150, 1, 0, NEW, 100), 0, 100))
                .isEqualTo(new Alignment(100, Restart.COPY_CLEANED));
    }
}
