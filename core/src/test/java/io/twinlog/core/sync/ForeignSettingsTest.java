package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class ForeignSettingsTest {
    private static final String UNLIMITED = String.valueOf(Long.MAX_VALUE);
    private static final Map<String, String> DEFAULTS = Map.of(
            "retention.ms", "604800000",
            "segment.bytes", "1073741824",
            "remote.storage.enable", "false",
            "message.timestamp.before.max.ms", UNLIMITED,
            "message.timestamp.after.max.ms", "3600000");

    @Test
    void aCopyKeepsAndAcceptsWhatItsSourceDidByDefault() {
        assertThat(ForeignSettings.of(Map.of(), Map.of("retention.ms", "-1"), DEFAULTS)
                        .settings())
                .isEqualTo(Map.of("retention.ms", "-1", "message.timestamp.after.max.ms", UNLIMITED));
    }

    @Test
    void whatThisKafkaWouldRefuseIsTranslatedOrNamed() {
        Map<String, String> own = Map.of(
                "message.timestamp.difference.max.ms", "5000",
                "segment.bytes", "1000",
                "message.format.version", "2.8",
                "remote.storage.enable", "true");

        ForeignSettings copy = ForeignSettings.of(own, own, DEFAULTS);

        assertThat(copy.settings())
                .isEqualTo(Map.of(
                        "message.timestamp.before.max.ms",
                        "5000",
                        "message.timestamp.after.max.ms",
                        "5000",
                        "segment.bytes",
                        "1048576"));
        assertThat(copy.dropped()).containsExactly("message.format.version", "remote.storage.enable");
    }
}
