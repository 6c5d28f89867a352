package io.twinlog.agent;

import io.twinlog.client.SettingsFile;
import io.twinlog.witness.TlsSettings;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.jspecify.annotations.Nullable;

/** The node's own settings file, which holds its secrets. It is read at each use, so they rotate without a restart. */
public final class NodeSettings {
    private final @Nullable Path file;

    private NodeSettings(@Nullable Path file) {
        this.file = file;
    }

    static NodeSettings of(@Nullable String file) {
        NodeSettings settings = new NodeSettings(file == null || file.isBlank() ? null : Path.of(file));
        settings.checkNames();
        return settings;
    }

    /** A misspelt security setting would otherwise mean no security. */
    private void checkNames() {
        List<String> known = Stream.concat(
                        AdminClientConfig.configNames().stream().map(name -> "peer." + name),
                        TlsSettings.NAMES.stream().map(name -> "witness." + name))
                .sorted()
                .toList();
        if (file != null) {
            // A config provider's own settings have names that only it knows.
            SettingsFile.checked(file, known, key -> key.startsWith("peer.config.providers"));
        }
    }

    /** A Kafka client's settings for the other cluster. */
    public Map<String, String> peer() {
        return under("peer.");
    }

    public Map<String, String> witness() {
        return under("witness.");
    }

    private Map<String, String> under(String prefix) {
        Map<String, String> settings = new HashMap<>();
        if (file != null) {
            SettingsFile.read(file).forEach((key, value) -> {
                if (key.startsWith(prefix)) {
                    settings.put(key.substring(prefix.length()), value);
                }
            });
        }
        return settings;
    }
}
