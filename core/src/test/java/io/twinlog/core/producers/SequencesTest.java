package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.constraints.IntRange;
import org.junit.jupiter.api.Test;

class SequencesTest {
    private static final short EPOCH = 3;

    @Property(seed = "1")
    void onlyAStepBeyondTheNextSequenceIsAGapAlsoAcrossTheWrap(
            @ForAll @IntRange(min = 0) int last, @ForAll @IntRange(min = -100_000, max = 100_000) int step) {
        int first = (last + step) & Integer.MAX_VALUE;

        assertThat(Sequences.skipsForward(EPOCH, last, EPOCH, first)).isEqualTo(step > 1);
    }

    @Test
    void aNewEpochWhoseStartWasLostIsAGapButAnOldEpochIsNot() {
        assertThat(Sequences.skipsForward(EPOCH, 10, (short) 4, 2)).isTrue();
        assertThat(Sequences.skipsForward(EPOCH, 10, (short) 4, 0)).isFalse();
        assertThat(Sequences.skipsForward(EPOCH, 10, (short) 2, 20)).isFalse();
    }
}
