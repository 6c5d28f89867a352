package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/** A copy of a node's data directories, kept beside them. */
final class DiskImage {
    private DiskImage() {}

    static void save(Node node, String leftOut) {
        for (String logDir : node.logDirs()) {
            Disk.deleteTree(image(logDir));
            Disk.copyTree(Path.of(logDir), image(logDir));
            try (Stream<Path> folders = Disk.io(() -> Files.list(image(logDir)))) {
                folders.filter(folder -> folder.getFileName().toString().startsWith(leftOut))
                        .forEach(Disk::deleteTree);
            }
        }
    }

    static void checkSaved(Node node) {
        if (!Files.exists(image(node.logDir()))) {
            throw new Refusal(node.name() + " has no backup; make one with 'twinlog sandbox backup'.");
        }
    }

    static void restore(Node node) {
        node.logDirs().forEach(logDir -> Disk.copyTree(image(logDir), Path.of(logDir)));
    }

    private static Path image(String logDir) {
        return Path.of(logDir + ".image");
    }
}
