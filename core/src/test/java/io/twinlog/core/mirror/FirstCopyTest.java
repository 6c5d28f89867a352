package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class FirstCopyTest {
    private static final long SECOND = 1_000_000_000;
    private static final long MB = 1_000_000;

    private final FirstCopy copy = new FirstCopy();

    @Test
    void theTimeLeftAllowsForWhatTheWriterAdds() {
        copy.sample(0, 0, 0, 100 * MB);
        copy.sample(10 * SECOND, 50 * MB, 50 * MB, 80 * MB);
        assertThat(copy.figures())
                .containsEntry("first_copy_bytes_per_second", 5 * MB)
                .containsEntry("first_copy_left_ms", 40_000L);
    }

    @Test
    void aCopyThatDoesNotGainHasNoTimeLeft() {
        copy.sample(0, 0, 0, 100 * MB);
        copy.sample(10 * SECOND, 50 * MB, 50 * MB, 120 * MB);
        assertThat(copy.figures()).doesNotContainKey("first_copy_left_ms");
        assertThat(FirstCopy.problem(copy.figures()).orElseThrow().text()).contains("not gaining");
    }

    @Test
    void aShortOrFinishedCopyIsNoProblem() {
        copy.sample(0, 0, 0, MB);
        copy.sample(SECOND, 0, 0, MB);
        assertThat(FirstCopy.problem(copy.figures())).isEmpty();
        copy.sample(5 * SECOND, 0, 0, MB);
        assertThat(FirstCopy.problem(copy.figures())).isPresent();
        copy.sample(6 * SECOND, MB, 0, 0);
        assertThat(FirstCopy.problem(copy.figures())).isEmpty();
    }
}
