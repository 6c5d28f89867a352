package io.twinlog.agent.point;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class MarkerOrderTest {
    private final MarkerOrder order = new MarkerOrder();

    @Test
    void aRetryWaitsForTheRequestWhoseThreadHasStalled() {
        assertThat(order.admits("stalled", "coordinator", "old")).isTrue();

        assertThat(order.admits("retry", "coordinator", "new")).isFalse();
        assertThat(order.admits("second retry", "coordinator", "new")).isFalse();
        assertThat(order.admits("unrelated", "another coordinator", "its own")).isTrue();

        order.answered("stalled");
        assertThat(order.admits("third retry", "coordinator", "new")).isTrue();
    }
}
