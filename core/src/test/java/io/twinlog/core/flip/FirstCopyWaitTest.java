package io.twinlog.core.flip;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class FirstCopyWaitTest {
    private static final Map<String, Long> FIRST = Map.of("large", 900L, "small", 0L);

    @Test
    void aSwitchoverWaitsOnlyIfEveryCopyGainsFastEnough() {
        assertThat(FirstCopyWait.endsSoon(FIRST, Map.of("large", 550L, "small", 0L)))
                .isTrue();
        assertThat(FirstCopyWait.endsSoon(FIRST, Map.of("large", 650L, "small", 0L)))
                .isFalse();
        assertThat(FirstCopyWait.endsSoon(FIRST, Map.of("large", 550L, "small", 500L)))
                .isFalse();
        assertThat(FirstCopyWait.endsSoon(FIRST, FIRST)).isFalse();
        assertThat(FirstCopyWait.endsSoon(FIRST, Map.of())).isFalse();
    }
}
