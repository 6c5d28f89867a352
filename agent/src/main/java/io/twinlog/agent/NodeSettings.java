package io.twinlog.agent;

import io.twinlog.client.SettingsFile;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The node's own settings file, which holds its secrets. It is read at each use, so they rotate without a restart. */
public final class NodeSettings {
    private final @Nullable Path file;

    private NodeSettings(@Nullable Path file) {
        this.file = file;
    }

    static NodeSettings of(@Nullable String file) {
        NodeSettings settings = new NodeSettings(file == null || file.isBlank() ? null : Path.of(file));
        settings.peer();
        return settings;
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
