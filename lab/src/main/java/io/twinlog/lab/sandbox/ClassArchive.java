package io.twinlog.lab.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;
import static java.util.stream.Collectors.joining;

import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Stream;

/**
 * The JVM's archive of the classes that are loaded from a folder of jars, which makes each start cheaper. The first
 * sandbox records the classes and archives them in the user's cache, and all later ones share that. Twinlog's own jars
 * are left out, so that it outlives a rebuild. See journal/suite-time.md.
 *
 * @param lists where processes record the classes that they load, for as long as it exists. One that is not beside
 *     the jars is shared with other sandboxes, and stays
 */
record ClassArchive(Path jars, Path lists, Path cache) {
    private static final String ARCHIVE = "classes.jsa";

    /** For an archive that was begun and never came. */
    private static final Duration RETRY = Duration.ofHours(1);

    static Path usersCache() {
        String folder = System.getenv("XDG_CACHE_HOME");
        return (folder == null || folder.isEmpty()
                        ? Path.of(System.getProperty("user.home"), ".cache")
                        : Path.of(folder))
                .resolve("twinlog-sandbox")
                .toAbsolutePath();
    }

    /** The JVM's arguments for running from these jars, the class path among them. */
    List<String> jvmArguments() {
        List<String> arguments = new ArrayList<>();
        if (Files.isDirectory(lists)) {
            // With the process's ID, since a drill hands its own arguments to its clients' JVMs.
            arguments.add("-XX:DumpLoadedClassList=" + lists.resolve(UUID.randomUUID() + "-%p.txt"));
        }
        Path place = place();
        if (Files.exists(place.resolve(ARCHIVE))) {
            String classPath = Stream.concat(
                            Stream.of(place.resolve("jars/*")),
                            Disk.list(jars).stream().filter(ClassArchive::isOurs))
                    .map(Path::toString)
                    .collect(joining(File.pathSeparator));
            arguments.addAll(using(place.resolve(ARCHIVE), classPath));
        } else {
            arguments.addAll(List.of("-cp", jars + "/*"));
        }
        return arguments;
    }

    static List<String> using(Path archive, String classPath) {
        // The JVM does without an archive that does not fit, but would say so on standard output.
        return List.of("-XX:SharedArchiveFile=" + archive, "-Xlog:cds*=off", "-cp", classPath);
    }

    /** The command that archives the listed classes, but for the archive's name. */
    static List<String> dump(Path classes, String classPath) {
        return new ArrayList<>(List.of(
                Installation.java(), "-Xshare:dump", "-Xmx1g", "-XX:SharedClassListFile=" + classes, "-cp", classPath));
    }

    void startRecording() {
        if (!Files.exists(place().resolve(ARCHIVE))) {
            Disk.io(() -> Files.createDirectories(lists));
        }
    }

    /** Begins to archive what was recorded, unless another process has done so or is doing so. */
    void finishRecording() {
        synchronized (ClassArchive.class) {
            try {
                if (Files.isDirectory(lists) && !Files.exists(place().resolve(ARCHIVE))) {
                    archive(Files.createDirectories(place()));
                }
            } catch (IOException | UncheckedIOException noCache) {
                // Starts then stay as slow as this one.
            }
        }
        if (lists.startsWith(jars.getParent())) {
            Disk.deleteTree(lists);
        }
    }

    private void archive(Path place) throws IOException {
        Path log = place.resolve("dump.log");
        try (FileChannel file = FileChannel.open(place.resolve("lock"), CREATE, WRITE);
                FileLock lock = file.tryLock()) {
            if (lock == null
                    || Files.exists(place.resolve(ARCHIVE))
                    || log.toFile().lastModified() > System.currentTimeMillis() - RETRY.toMillis()) {
                return;
            }
            List<String> classes =
                    recorded().filter(line -> !line.contains("io/twinlog/")).toList();
            if (classes.isEmpty()) {
                return;
            }
            Path shared = place.resolve("jars");
            Disk.deleteTree(shared);
            Files.createDirectories(shared);
            for (Path jar : foreignJars()) {
                Files.copy(jar, shared.resolve(jar.getFileName()));
            }
            // It takes longer than a sandbox's start, and may outlive this process.
            List<String> command = dump(Files.write(place.resolve("classes.txt"), classes), shared + "/*");
            command.addAll(
                    0, List.of("sh", "-c", "\"$@\" -XX:SharedArchiveFile=draft && mv -f draft " + ARCHIVE, "sh"));
            new ProcessBuilder(command)
                    .directory(place.toFile())
                    .redirectErrorStream(true)
                    .redirectOutput(log.toFile())
                    .start();
        }
    }

    /** The lists' own numbers would clash once merged, and a running process may have written half a line. */
    Stream<String> recorded() {
        return Disk.list(lists).stream()
                .map(file -> Disk.io(() -> Files.readString(file)))
                .flatMap(text -> text.substring(0, text.lastIndexOf('\n') + 1).lines())
                .filter(line -> !line.contains(" source: "))
                .map(line -> line.replaceFirst(" id: \\d+$", ""))
                .distinct();
    }

    /** The folder in the cache for all that depends only on the other projects' jars and the JVM. */
    Path place() {
        String key = foreignJars().stream()
                .map(jar -> jar.getFileName() + " " + jar.toFile().length())
                .collect(joining(" ", Installation.java() + Runtime.version(), ""));
        return cache.resolve(UUID.nameUUIDFromBytes(key.getBytes(UTF_8)).toString());
    }

    private List<Path> foreignJars() {
        return Disk.list(jars).stream().filter(jar -> !isOurs(jar)).toList();
    }

    static boolean isOurs(Path jar) {
        return Objects.toString(jar.getFileName()).startsWith("twinlog-");
    }
}
