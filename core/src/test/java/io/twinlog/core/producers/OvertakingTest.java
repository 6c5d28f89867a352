package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OvertakingTest {
    private static final String GAP = "gap";

    private final Overtaking<String> overtaking = new Overtaking<>(10);

    @Test
    void onlyTheRetryOfTheLowestBatchComesFirst() {
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst("another", 7, 1, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0, 0)).isTrue();
    }

    @Test
    void aLowerBatchStartsTheCountAgainAlsoWhereNumbersWrap() {
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0, 0)).isTrue();
    }

    @Test
    void aBatchThatWasGivenUpHoldsTheNextOnlyForAWhile() {
        long later = Overtaking.FORGET_NANOS + 1;
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0, later - 1)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0, later)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0, later)).isTrue();
    }

    @Test
    void noNumberOfRetriesShortensTheWaitAndALowerBatchStartsItAgain() {
        for (long now = 0; now < 100; now++) {
            assertThat(overtaking.comesFirst(GAP, 8, 2, 100, now)).isFalse();
        }
        for (long now = 100; now < 200; now++) {
            assertThat(overtaking.comesFirst(GAP, 7, 2, 100, now)).isFalse();
        }
        assertThat(overtaking.comesFirst(GAP, 7, 2, 100, 200)).isTrue();
    }
}
