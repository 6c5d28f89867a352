package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.mirror.Lineage.Era;
import io.twinlog.core.mirror.RemoteCover.Gap;
import java.util.List;
import org.junit.jupiter.api.Test;

class RemoteCoverTest {
    /** Cut at 150, where epoch 7 begins. */
    private static final Lineage LOG = new Lineage(0, 400, List.of(new Era(5, 0), new Era(7, 150)));

    private static final Lineage FIRST = segment(5, 0, 100);
    private static final Lineage ACROSS_THE_CUT = segment(5, 100, 200);
    private static final Lineage SUFFIX = segment(5, 200, 300);
    private static final Lineage REMNANT = segment(5, 100, 150);
    private static final Lineage NEW = segment(7, 150, 260);

    private static Lineage segment(int epoch, long start, long end) {
        return new Lineage(start, end, List.of(new Era(epoch, start)));
    }

    private static RemoteCover<Lineage> cover(Lineage log, Lineage... segments) {
        return new RemoteCover<>(log, List.of(segments), segment -> segment);
    }

    @Test
    void aSegmentAcrossTheCutHoldsOnlyWhatCameBeforeAndFreesNothing() {
        RemoteCover<Lineage> cover = cover(LOG, SUFFIX, ACROSS_THE_CUT, FIRST);

        assertThat(cover.holding(149).orElseThrow().sharedEnd()).isEqualTo(150);
        assertThat(cover.holding(150)).isEmpty();
        assertThat(cover.holding(250)).isEmpty();
        assertThat(cover.wholeFrom(0)).isEqualTo(100);
        assertThat(cover.wholeBefore(300).orElseThrow().segment()).isEqualTo(FIRST);
    }

    @Test
    void laterUploadsDoNotHideTheGap() {
        RemoteCover<Lineage> cover = cover(LOG, FIRST, ACROSS_THE_CUT, NEW);

        assertThat(cover.wholeFrom(0)).isEqualTo(100);
        assertThat(cover.gaps(0, 300)).containsExactly(new Gap(100, 150), new Gap(260, 300));
    }

    @Test
    void theRemnantTakesItsPlace() {
        RemoteCover<Lineage> cover = cover(LOG, FIRST, REMNANT, ACROSS_THE_CUT, SUFFIX, NEW);

        assertThat(cover.holding(120).orElseThrow().segment()).isEqualTo(REMNANT);
        assertThat(cover.wholeFrom(0)).isEqualTo(260);
        assertThat(cover.gaps(0, 260)).isEmpty();
    }

    @Test
    void aLogThatIsCopiedAgainHasNotUploadedItsNewHead() {
        assertThat(cover(segment(5, 0, 250), ACROSS_THE_CUT).wholeFrom(0)).isZero();
    }

    @Test
    void aSegmentBeyondTheEndDoesNotCountBeforeTheLogHasGrownIntoIt() {
        assertThat(cover(segment(5, 0, 150), FIRST, ACROSS_THE_CUT).wholeFrom(0))
                .isEqualTo(100);
        assertThat(cover(segment(5, 0, 200), FIRST, ACROSS_THE_CUT).wholeFrom(0))
                .isEqualTo(200);
    }

    @Test
    void anEpochThatTheLogNeverHadCountsForNothing() {
        assertThat(cover(LOG, FIRST, segment(6, 100, 140)).holding(120)).isEmpty();
    }
}
