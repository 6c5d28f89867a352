package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.Sequences.Place;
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

        assertThat(Sequences.place(EPOCH, last, EPOCH, first))
                .isEqualTo(step == 1 ? Place.ORDINARY : step > 1 ? Place.AHEAD : Place.BEHIND);
    }

    @Test
    void aNewEpochWhoseStartWasLostIsAGapButAnOldEpochIsNot() {
        assertThat(Sequences.place(EPOCH, 10, (short) 4, 2)).isEqualTo(Place.AHEAD);
        assertThat(Sequences.place(EPOCH, 10, (short) 4, 0)).isEqualTo(Place.ORDINARY);
        assertThat(Sequences.place(EPOCH, 10, (short) 2, 20)).isEqualTo(Place.ORDINARY);
    }

    @Test
    void anUnknownProducerIsAheadUnlessItStartsAtZero() {
        short unknown = Sequences.NONE;

        assertThat(Sequences.place(unknown, Sequences.NONE, (short) 0, 1)).isEqualTo(Place.AHEAD);
        assertThat(Sequences.place(unknown, Sequences.NONE, (short) 0, 0)).isEqualTo(Place.ORDINARY);
    }
}
