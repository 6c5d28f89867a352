package io.twinlog.lab.sandbox;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.twinlog.client.SettingsFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.Uuid;

/** What Kafka's tool writes to a new disk, without the JVM that the tool costs. */
final class Formats {
    /** It holds the release's features, and names neither cluster nor node. */
    private static final String FIRST_SNAPSHOT = "__cluster_metadata-0/00000000000000000000-0000000000.checkpoint";

    private Formats() {}

    static void nameDisks(Node node, Cluster cluster) {
        for (String logDir : node.logDirs()) {
            Disk.writeSettings(
                    Path.of(logDir, "meta.properties"),
                    Map.of(
                            "version", "1",
                            "cluster.id", cluster.clusterId(),
                            "node.id", String.valueOf(node.id()),
                            "directory.id", Uuid.randomUuid().toString()));
        }
    }

    /** Whether the tool would write the same snapshot to the same place as for any other controller. */
    static boolean isUsual(Path kafkaSettings) {
        return SettingsFile.read(kafkaSettings).keySet().stream()
                .noneMatch(
                        name -> name.matches("unstable\\..*|metadata\\.log\\.dir|controller\\.quorum\\.bootstrap.*"));
    }

    static void copySnapshot(Path kept, Node controller) {
        Path snapshot = Path.of(controller.logDir(), FIRST_SNAPSHOT);
        Disk.io(() -> Files.createDirectories(snapshot.getParent()));
        Disk.io(() -> Files.copy(kept, snapshot, REPLACE_EXISTING));
    }

    static void keepSnapshot(Node justFormatted, Path kept) {
        try {
            Files.createDirectories(kept.getParent());
            Path draft = kept.resolveSibling(UUID.randomUUID().toString());
            Files.move(Files.copy(Path.of(justFormatted.logDir(), FIRST_SNAPSHOT), draft), kept, ATOMIC_MOVE);
        } catch (IOException noCache) {
            // The next controller is then formatted by the tool too.
        }
    }
}
