package io.twinlog.agent;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class NodeSettingsTest {
    @Test
    void theIntervalIsReadAsPeopleSaveItOrRefusedByName(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("twinlog.properties");
        assertThat(NodeSettings.of(null).mirrorInterval()).hasMillis(20);
        Files.writeString(file, "mirror.interval.ms = 250 \r\n");
        assertThat(NodeSettings.of(file.toString()).mirrorInterval()).hasMillis(250);

        for (String wrong : List.of("", "0", "-5", "251", "20ms", "99999999999")) {
            Files.writeString(file, "mirror.interval.ms=" + wrong);
            assertThatThrownBy(() -> NodeSettings.of(file.toString()))
                    .hasMessageContainingAll("mirror.interval.ms", "from 1 to 250");
        }
    }

    @Test
    void aWrongHoldStopsTheStartAndLaterTurnsTheCallingOff(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("twinlog.properties"), "silent.region.hold.ms=5000");
        NodeSettings running = NodeSettings.of(file.toString());
        assertThat(running.silentRegionHold()).hasSeconds(5);

        for (String wrong : List.of("", "on", "-1", "2999", "60001")) {
            Files.writeString(file, "silent.region.hold.ms=" + wrong);
            assertThatThrownBy(() -> NodeSettings.of(file.toString())).hasMessageContaining("from 3000 to 60000");
            assertThat(running.silentRegionHold()).isZero();
        }
    }

    @Test
    void theLinkOfTheStartIsExpectedUntilTheOneThatTheFileNamesIsDeleted(@TempDir Path folder) throws IOException {
        UUID first = new UUID(0, 1);
        UUID second = new UUID(0, 2);
        Path file = Files.writeString(folder.resolve("twinlog.properties"), "link.id=" + first);
        NodeSettings settings = NodeSettings.of(file.toString());

        for (Object unsure : List.of(first, new UUID(0, 3), "unreadable")) {
            Files.writeString(file, "link.id=" + unsure);
            settings.linksEnded(Set.of(second));
            assertThat(settings.expectedLink()).contains(first);
        }
        Files.writeString(file, "link.id=" + second);
        settings.linksEnded(Set.of(second));
        assertThat(settings.expectedLink()).isEmpty();
    }
}
