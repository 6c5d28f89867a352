package io.twinlog.client;

import io.twinlog.core.report.RehearsalReport.Ending;
import io.twinlog.core.store.Json;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.locks.LockSupport;

/**
 * The folder of one node of a rehearsal's clone. The broker that made it, the node and the command line have nothing else
 * in common: a node stops because a file here says so, and never by a signal.
 */
public record CloneFolder(Path path) {
    private static final String NAME = ".rehearsal";
    /** Kafka refuses to start with any other folder in a log directory. Its metadata log has no such partition. */
    private static final String IGNORED_BY_KAFKA = "__cluster_metadata-1";

    private static final Duration STOP_LIMIT = Duration.ofSeconds(10);
    private static final Duration POLL = Duration.ofMillis(50);

    /** @param keepFree by each folder of this node, the free space under which the rehearsal ends */
    public record Terms(String id, String link, int broker, long expiresMs, Map<String, Long> keepFree) {}

    /** How the node is started: with its broker's Java, jars and working directory. */
    public record Launch(String java, String directory, List<String> arguments) {}

    /** Where a log directory's clone may lie, the better place first. Hard links need the same file system. */
    public static List<Path> places(Path logDir) {
        return List.of(logDir.resolveSibling(logDir.getFileName() + NAME), logDir.resolve(IGNORED_BY_KAFKA));
    }

    public static Optional<CloneFolder> find(List<String> logDirs) {
        return logDirs.stream()
                .flatMap(logDir -> places(Path.of(logDir).toAbsolutePath()).stream())
                .map(CloneFolder::new)
                .filter(folder -> folder.read(Terms.class).isPresent())
                .findFirst();
    }

    public Path settings() {
        return path.resolve("server.properties");
    }

    public Path output() {
        return path.resolve("node.out");
    }

    /** Has the process ID of the node that last came to serve. */
    public Path served() {
        return path.resolve("served");
    }

    /** Why the rehearsal is over or must end; empty while it may run. */
    public Optional<Ending> ending(long nowMs) {
        Optional<Ending> stored = read(Ending.class);
        if (stored.isPresent()) {
            return stored;
        }
        return read(Terms.class)
                .map(terms -> breach(terms, nowMs))
                .orElse(Optional.of("its folder was removed"))
                .map(reason -> new Ending(time(nowMs), reason, false));
    }

    private static Optional<String> breach(Terms terms, long nowMs) {
        if (nowMs >= terms.expiresMs()) {
            return Optional.of("it expired");
        }
        return terms.keepFree().entrySet().stream()
                .filter(disk -> new File(disk.getKey()).getUsableSpace() < disk.getValue())
                .map(disk -> "broker %d has under %d MB free at %s"
                        .formatted(terms.broker(), disk.getValue() / 1_000_000, disk.getKey()))
                .findFirst();
    }

    public static String time(long wallMillis) {
        return Instant.ofEpochMilli(wallMillis).toString();
    }

    /** The first reason stands. */
    public void end(Ending ending) {
        if (Files.isDirectory(path) && read(Ending.class).isEmpty()) {
            write(ending);
        }
    }

    /** Stops the node without writing, which a full disk would refuse. */
    public void abandon() {
        file(Terms.class).toFile().delete();
        awaitStopped();
    }

    /** Gives up on a node that is frozen, which stops when it wakes. */
    public void awaitStopped() {
        awaitStopped(STOP_LIMIT);
    }

    public void awaitStopped(Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        while (isRunning() && deadline - System.nanoTime() > 0) {
            LockSupport.parkNanos(POLL.toNanos());
        }
    }

    public boolean isRunning() {
        if (!Files.exists(lock())) {
            return false;
        }
        // One process may not ask twice at once.
        synchronized (CloneFolder.class) {
            try (FileChannel file = FileChannel.open(lock());
                    FileLock free = file.tryLock(0, 1, true)) {
                return free == null;
            } catch (NoSuchFileException removed) {
                return false;
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    }

    /** A running node holds a lock on it. */
    public Path lock() {
        return path.resolve("node.lock");
    }

    /** Each type has a file of its name. */
    public <T> Optional<T> read(Class<T> type) {
        try {
            return Files.exists(file(type))
                    ? Optional.of(Json.read(Files.readString(file(type)), type))
                    : Optional.empty();
        } catch (NoSuchFileException removed) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public void write(Record value) {
        try {
            Path fresh = Files.writeString(
                    Files.createTempFile(path, "new", ".tmp"), Json.write(value), StandardOpenOption.SYNC);
            Files.move(fresh, file(value.getClass()), StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path file(Class<?> type) {
        return path.resolve(type.getSimpleName().toLowerCase(Locale.ROOT) + ".json");
    }
}
