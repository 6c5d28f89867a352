package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PushSettingsTest {
    @TempDir
    Path dir;

    @Test
    void bothSidesAreOffUntilTheFileSaysOtherwise() throws IOException {
        NodeSettings settings = NodeSettings.of(write("").toString());
        assertThat(settings.push().standby()).isFalse();
        assertThat(settings.push().writer()).isFalse();

        write("push.standby=true\npush.window=2\npush.per.second=500");

        assertThat(settings.push()).isEqualTo(new PushSettings(true, false, 2, 500));
    }

    @ParameterizedTest
    @CsvSource({"push.writer, yes", "push.window, 0", "push.window, 9", "push.per.second, 99999999999"})
    void aNodeDoesNotStartWithAnUnclearValue(String name, String value) throws IOException {
        String file = write(name + "=" + value).toString();

        assertThatThrownBy(() -> NodeSettings.of(file))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("'" + value + "' for " + name);
    }

    private Path write(String text) throws IOException {
        return Files.writeString(dir.resolve("twinlog.properties"), text);
    }
}
