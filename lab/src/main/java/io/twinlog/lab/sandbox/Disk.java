package io.twinlog.lab.sandbox;

import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.stream.Stream;

/** File chores without checked exceptions. */
final class Disk {
    private Disk() {}

    interface Chore<T> {
        T run() throws IOException;
    }

    static <T> T io(Chore<T> chore) {
        try {
            return chore.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Replaces a file in one step, since other commands may be reading it. */
    static Path write(Path file, String text) {
        return io(() -> {
            Files.createDirectories(file.getParent());
            Path draft = Files.writeString(Path.of(file + ".new"), text);
            return Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        });
    }

    static Path writeSettings(Path file, Map<String, String> settings) {
        Properties properties = new Properties();
        properties.putAll(settings);
        StringWriter text = new StringWriter();
        io(() -> {
            properties.store(text, null);
            return text;
        });
        return write(file, text.toString().replace("\\:", ":"));
    }

    static List<Path> list(Path folder) {
        try (Stream<Path> files = io(() -> Files.list(folder))) {
            return files.sorted().toList();
        }
    }

    static void copyTree(Path from, Path to) {
        try (Stream<Path> files = io(() -> Files.walk(from))) {
            files.forEach(file ->
                    io(() -> Files.copy(file, to.resolve(from.relativize(file)), StandardCopyOption.COPY_ATTRIBUTES)));
        }
    }

    static void deleteTree(Path root) {
        if (Files.exists(root)) {
            try (Stream<Path> files = io(() -> Files.walk(root))) {
                files.sorted(Comparator.reverseOrder()).forEach(file -> io(() -> Files.deleteIfExists(file)));
            }
        }
    }
}
