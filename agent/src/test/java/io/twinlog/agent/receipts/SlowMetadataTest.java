package io.twinlog.agent.receipts;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SlowMetadataTest {
    private long seconds;
    private final SlowMetadata metadata = new SlowMetadata(() -> TimeUnit.SECONDS.toNanos(seconds));

    @Test
    void theStandbyHasAsLongAgainAsTheWriterTookWhateverQuickChangesFollow() {
        metadata.began();
        seconds = 14;
        for (; seconds < 40; seconds++) {
            assertThat(metadata.excusesStandby()).as("at %d s", seconds).isEqualTo(seconds < 28);
            metadata.ended();
            metadata.began();
        }
    }
}
