package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Position;
import java.util.List;
import java.util.Map;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ShadowExtentTest {
    private final ShadowExtent extent = new ShadowExtent();

    @Test
    void compactionBelowThePointTakesNothingAwayButTheCopyMustReachThePoint() {
        LongStream.of(3, 7, 8, 9, 10).forEach(extent::read);

        assertThat(extent.isWhole(false, true, offset -> offset < 20)).isFalse();
        assertThat(extent.isWhole(true, true, offset -> offset < 8)).isTrue();
        assertThat(extent.isWhole(false, true, offset -> offset < 20)).isTrue();
    }

    @Test
    void anOldWritersEmptyShadowIsWholeNoLongerOnceAGapArrives() {
        assertThat(extent.isWhole(true, true, offset -> false)).isTrue();
        LongStream.of(0, 50).forEach(extent::read);

        assertThat(extent.isWhole(true, true, offset -> false)).isFalse();
    }

    @Test
    void aShadowCompactedPastThePointIsWholeOnlyOnceThePointHasPassedItsLastGap() {
        LongStream.of(0, 50, 90, 91).forEach(extent::read);

        assertThat(extent.isWhole(true, true, offset -> offset < 8)).isFalse();
        assertThat(extent.isWhole(true, true, offset -> offset < 89)).isFalse();
        assertThat(extent.isWhole(true, true, offset -> offset < 90)).isTrue();
    }

    @Test
    void meanwhileAnEarlierCopyStandsInForEachOffsetThatIsMissing() {
        Slot arrived = new Slot("orders", 0);
        Slot missing = new Slot("orders", 1);
        var partial = new WriterGroup<>(Map.of(arrived, at(5)), false, List.of());

        var filled = partial.over(Map.of(arrived, at(9), missing, at(7)));

        assertThat(filled.offsets()).isEqualTo(Map.of(arrived, at(5), missing, at(7)));
    }

    private static Commit at(long offset) {
        return new Commit(new Position(offset, -1), "", 0, -1, Commit.NO_TOPIC_ID);
    }

    @Test
    void partOfANewCopyIsNotWholeThoughItPassesThePointWithNoGapAboveIt() {
        LongStream.of(0, 7, 8, 9).forEach(extent::read);

        assertThat(extent.isWhole(true, false, offset -> offset < 8)).isFalse();
        extent.read(90);
        assertThat(extent.isWhole(true, true, offset -> offset < 8)).isFalse();
    }
}
