package io.twinlog.core.beat;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FillingDiskTest {
    @ParameterizedTest
    @CsvSource({
        "nearly full and filling fast, 10000, 1000, 100, true",
        "as full but with hours left, 10000, 1000, 1, false",
        "as full but emptying, 10000, 1000, -100, false",
        "a burst with much room left, 1000, 1000, 900, false"
    })
    void onlyADiskThatWouldFillBeforeKafkaFreesItCounts(String how, long used, long usable, long grown, boolean full) {
        FillingDisk disk = new FillingDisk(Duration.ofMinutes(6));

        assertThat(disk.isNearlyFull(used - grown, usable + grown, 0)).isFalse();
        assertThat(disk.isNearlyFull(used, usable, Duration.ofSeconds(10).toNanos()))
                .as(how)
                .isEqualTo(full);
    }
}
