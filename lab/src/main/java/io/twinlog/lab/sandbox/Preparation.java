package io.twinlog.lab.sandbox;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import java.io.File;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * A copy of a release for one run of many sandboxes, which does once what each of their processes would: weaving the
 * hooks, and loading and checking classes. The run's first sandboxes start as usual, and record which classes those
 * are. Nothing outlives the run, so nothing can be stale. See journal/cheaper-starts.md.
 */
public record Preparation(Path folder) {
    /** In the copy of the release, and so in each sandbox's: the folder. */
    private static final String MARK = "prepared-in";

    /** {@code begin FOLDER} copies the running release, and {@code finish FOLDER} weaves and archives. */
    public static void main(String[] arguments) {
        Preparation preparation = new Preparation(Path.of(arguments[1]));
        switch (arguments[0]) {
            case "begin" -> preparation.begin(Installation.find());
            case "finish" -> preparation.finish();
            default -> throw new IllegalArgumentException(arguments[0]);
        }
    }

    static Optional<Preparation> of(Installation copy) {
        Path mark = copy.home().resolve(MARK);
        return Optional.of(mark)
                .filter(Files::exists)
                .map(file -> new Preparation(Path.of(Disk.io(() -> Files.readString(file)))));
    }

    Installation release() {
        return new Installation(folder.resolve("release"));
    }

    void begin(Installation built) {
        Disk.deleteTree(folder);
        Disk.io(() -> Files.createDirectories(folder));
        built.copyTo(release().home());
        Disk.write(release().home().resolve(MARK), folder.toString());
        Disk.io(() -> Files.createDirectory(release().kafkaClasses().lists()));
        Disk.io(() -> Files.createDirectory(release().commandClasses().lists()));
    }

    void finish() {
        JavaProcess.tool(
                Installation.java(),
                "-XX:TieredStopAtLevel=1",
                "-cp",
                String.join(File.pathSeparator, kafka(), release().agentJar().toString(), ownJar()),
                WeaveAhead.class.getName(),
                wovenJar().toString());
        archive(release().kafkaClasses(), nodesClassPath());
        archive(release().commandClasses(), commandsClassPath());
    }

    /** The JVM's arguments for a node with the agent, up to Kafka's own, if the copy still has the prepared jars. */
    Optional<List<String>> node(Installation copy, Path agentSettings) {
        return using(release().kafkaLibs(), nodesClassPath())
                .filter(unused -> isSame(release().agentJar(), copy.agentJar())
                        && hasSameJars(release().kafkaLibs(), copy.kafkaLibs()))
                .map(arguments -> {
                    List<String> all = new ArrayList<>(arguments);
                    all.addAll(List.of(WovenKafka.class.getName(), agentSettings.toString(), kafka()));
                    return all;
                });
    }

    /** The same for a command, up to its main class. */
    Optional<List<String>> command(Installation copy) {
        return using(release().commandLibs(), commandsClassPath())
                .filter(unused -> hasSameJars(release().commandLibs(), copy.commandLibs()));
    }

    private Optional<List<String>> using(Path jars, String classPath) {
        return Optional.of(archiveOf(jars)).filter(Files::exists).map(file -> ClassArchive.using(file, classPath));
    }

    private void archive(ClassArchive recording, String classPath) {
        List<String> classes = recording.recorded().toList();
        if (!classes.isEmpty()) {
            Path draft = folder.resolve("draft");
            List<String> command =
                    ClassArchive.dump(Disk.io(() -> Files.write(folder.resolve("classes.txt"), classes)), classPath);
            command.add("-XX:SharedArchiveFile=" + draft);
            JavaProcess.tool(command.toArray(String[]::new));
            Disk.io(() -> Files.move(draft, archiveOf(recording.jars()), ATOMIC_MOVE));
        }
    }

    private Path archiveOf(Path jars) {
        return folder.resolve(jars.getFileName() + ".jsa");
    }

    private String nodesClassPath() {
        return String.join(
                File.pathSeparator,
                wovenJar().toString(),
                kafka(),
                release().agentJar().toString());
    }

    private String commandsClassPath() {
        return release().commandLibs() + "/*";
    }

    private String kafka() {
        return release().kafkaLibs() + "/*";
    }

    private Path wovenJar() {
        return folder.resolve("woven.jar");
    }

    private static String ownJar() {
        return Path.of(URI.create(Preparation.class
                        .getProtectionDomain()
                        .getCodeSource()
                        .getLocation()
                        .toString()))
                .toString();
    }

    /** Other projects' jars are told apart by their names, which have their versions. */
    private static boolean hasSameJars(Path prepared, Path copy) {
        List<Path> jars = Disk.list(prepared);
        return jars.size() == Disk.list(copy).size()
                && jars.stream().allMatch(jar -> {
                    Path other = copy.resolve(prepared.relativize(jar));
                    return ClassArchive.isOurs(jar) ? isSame(jar, other) : Files.exists(other);
                });
    }

    private static boolean isSame(Path file, Path other) {
        return Files.exists(other) && Disk.io(() -> Files.mismatch(file, other)) < 0;
    }
}
