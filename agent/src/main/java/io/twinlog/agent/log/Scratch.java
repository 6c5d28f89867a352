package io.twinlog.agent.log;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.storage.internals.log.UnifiedLog;

/** A folder for passing files inside a replica's own, so on its disk. Kafka ignores it. */
public record Scratch(Path dir) implements AutoCloseable {
    private static final String PREFIX = "twinlog-scratch-";

    public static Scratch in(UnifiedLog log) throws IOException {
        return new Scratch(Files.createTempDirectory(log.dir().toPath(), PREFIX));
    }

    /** Removes those that a crash has left. */
    public static void clear(UnifiedLog log) throws IOException {
        try (DirectoryStream<Path> left = Files.newDirectoryStream(log.dir().toPath(), PREFIX + "*")) {
            for (Path folder : left) {
                new Scratch(folder).close();
            }
        }
    }

    @Override
    public void close() throws IOException {
        Utils.delete(dir.toFile());
    }
}
