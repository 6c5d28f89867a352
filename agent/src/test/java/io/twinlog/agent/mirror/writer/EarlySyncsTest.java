package io.twinlog.agent.mirror.writer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class EarlySyncsTest {
    @Test
    void onlyAsManyOfTheLargestTailsAreForcedAsTheLimitNeeds() {
        List<Long> tails = List.of(3L, 50L, 7L, 40L);

        assertThat(EarlySyncs.largest(tails, Long::longValue, 100)).isEmpty();
        assertThat(EarlySyncs.largest(tails, Long::longValue, 99)).containsExactly(50L);
        assertThat(EarlySyncs.largest(tails, Long::longValue, 10)).containsExactly(50L, 40L);
    }
}
