package io.twinlog.core.waits;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HistogramTest {
    private static final long MS = 1_000_000;

    private final Histogram histogram = new Histogram();

    private void slice(int samples, long ms) {
        IntStream.range(0, samples).forEach(i -> histogram.record(ms * MS));
        histogram.endSlice();
    }

    private Wait recent() {
        return histogram.recent().orElseThrow();
    }

    @Test
    void givesQuantilesAndCumulativeCounts() {
        IntStream.rangeClosed(1, 1000).forEach(ms -> histogram.record(ms * MS));
        assertThat(recent().p50Ms()).isCloseTo(500, within(1.0));
        assertThat(recent().p99Ms()).isCloseTo(990, within(1.0));
        assertThat(recent().meanMs()).isEqualTo(500.5);
        histogram.record(3_600_000 * MS);
        assertThat(histogram.countUpTo(70)).isEqualTo(70);
        assertThat(histogram.countUpTo(Long.MAX_VALUE)).isEqualTo(1001);
    }

    @Test
    void aStallOfFifteenSecondsDoesNotLast() {
        IntStream.range(0, 3).forEach(i -> slice(100, 2));
        IntStream.range(0, 3).forEach(i -> slice(10_000, 900));
        assertThat(recent().lastingMs()).isEqualTo(2);
        slice(100, 400);
        assertThat(recent().lastingMs()).isEqualTo(400);
    }

    @Test
    void aFewSamplesOrOneBurstShowNothingLasting() {
        IntStream.range(0, 5).forEach(i -> slice(Histogram.FEWEST_IN_A_SLICE - 1, 900));
        slice(10_000, 900);
        assertThat(recent().lastingMs()).isNull();
    }

    @Test
    void forgetsAfterHalfAMinuteButGoesOnCounting() {
        slice(10, 5);
        IntStream.range(0, Histogram.SLICES).forEach(i -> slice(0, 0));
        assertThat(histogram.recent()).isEmpty();
        assertThat(histogram.totalMs()).isEqualTo(50);
    }
}
