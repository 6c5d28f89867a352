package io.twinlog.core.producers;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class OvertakingTest {
    private static final String GAP = "gap";

    private final Overtaking<String> overtaking = new Overtaking<>(10);

    @Test
    void onlyTheRetryOfTheLowestBatchComesFirst() {
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, 0)).isFalse();
        assertThat(overtaking.comesFirst("another", 7, 1, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0)).isTrue();
    }

    @Test
    void aLowerBatchStartsTheCountAgainAlsoWhereNumbersWrap() {
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 0, 2, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, Integer.MAX_VALUE, 2, 0)).isTrue();
    }

    @Test
    void aBatchThatWasGivenUpHoldsTheNextOnlyForAWhile() {
        long later = Overtaking.FORGET_NANOS + 1;
        assertThat(overtaking.comesFirst(GAP, 7, 1, 0)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, later - 1)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, later)).isFalse();
        assertThat(overtaking.comesFirst(GAP, 8, 1, later)).isTrue();
    }
}
