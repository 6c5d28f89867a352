package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;

class RemoteCoverTest {
    /** Epoch 1 wrote up to 80, and epoch 2 the rest. */
    private static final Lineage LOG = new Lineage(0, 200, List.of(new Lineage.Era(1, 0), new Lineage.Era(2, 80)));

    private static Lineage ofFirstEpoch(long start, long end) {
        return new Lineage(start, end, List.of(new Lineage.Era(1, start)));
    }

    private static RemoteCover<Lineage> cover(Lineage log, Lineage... segments) {
        return new RemoteCover<>(log, List.of(segments), Function.identity());
    }

    @Test
    void aHoleStopsTheReachInBothDirections() {
        var cover = cover(LOG, ofFirstEpoch(0, 20), ofFirstEpoch(10, 30), ofFirstEpoch(40, 60));

        assertThat(cover.reachFrom(5)).isEqualTo(30);
        assertThat(cover.reachBackFrom(60)).isEqualTo(40);
        assertThat(cover.next(30)).contains(40L);
    }

    @Test
    void aSegmentThatTheLogHasPartedFromCanBeReadButLetsNothingBeFreed() {
        var cover = cover(LOG, ofFirstEpoch(0, 70), ofFirstEpoch(70, 100), ofFirstEpoch(100, 120));

        assertThat(cover.reachFrom(0)).isEqualTo(70);
        assertThat(cover.reachBackFrom(80)).isZero();
        assertThat(cover.end()).isEqualTo(80);
        assertThat(cover.misleading()).isEmpty();
    }

    @Test
    void uploadsEndBeyondALogThatHasLostItsTail() {
        var cover = cover(ofFirstEpoch(0, 50), ofFirstEpoch(0, 70));

        assertThat(cover.reachFrom(0)).isEqualTo(50);
        assertThat(cover.end()).isEqualTo(70);
    }

    @Test
    void aSegmentMisleadsOnceOthersHoldAllOfItsShare() {
        Lineage inner = ofFirstEpoch(10, 50);
        Lineage parted = ofFirstEpoch(70, 100);
        Lineage across = new Lineage(60, 90, List.of(new Lineage.Era(1, 60), new Lineage.Era(2, 80)));

        var cover = cover(LOG, ofFirstEpoch(0, 40), ofFirstEpoch(0, 60), inner, parted, across);

        assertThat(cover.misleading()).extracting(RemoteCover.Part::segment).containsExactly(inner, parted);
    }
}
