package io.twinlog.suite;

import java.io.File;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.platform.launcher.Launcher;

/** The command line of each kind of job. */
record Programs(
        Checkout checkout,
        Map<String, String> properties,
        @Nullable PreparedRelease prepared) {
    private static final Path SETSID = Path.of("/usr/bin/setsid");
    private static final int MOST_CORES_OF_A_CHECK = 4;

    /** In most tests the optimizing compiler and a collector for every core cost more than they save. */
    private static final List<String> FRUGAL = List.of("-XX:TieredStopAtLevel=1", "-XX:ParallelGCThreads=4");

    /** A linted build of a copy, since it would replace the jars under the running tests. */
    ProcessBuilder lint(Path folder) throws IOException {
        Path copy = folder.resolve("checkout");
        for (Path file : checkout.sources()) {
            Path to = copy.resolve(checkout.root().relativize(file));
            Files.createDirectories(to.getParent());
            Files.copy(file, to, StandardCopyOption.COPY_ATTRIBUTES, LinkOption.NOFOLLOW_LINKS);
        }
        return new ProcessBuilder("mvn", "-q", "-B", "-T2", "-fae", "-DskipTests", "package").directory(copy.toFile());
    }

    ProcessBuilder testClass(Job job, Path folder) throws IOException {
        Path target = job.source().resolve("target");
        String classPath = String.join(
                File.pathSeparator,
                target.resolve("test-classes").toString(),
                target.resolve("classes").toString(),
                Files.readString(target.resolve("test-classpath.txt")).strip(),
                home(OneClass.class),
                home(Launcher.class));
        List<String> command = new ArrayList<>(List.of(
                java(),
                "-ea",
                "-Djava.io.tmpdir=" + folder,
                "-Dtwinlog.root=" + checkout.root(),
                "-Dtwinlog.test.commandLimitSeconds=300",
                "-Djunit.jupiter.tempdir.cleanup.mode.default=ON_SUCCESS"));
        if (job.kind() == Kind.UNIT) {
            // The simulations take every core that they see.
            command.add("-XX:ActiveProcessorCount="
                    + Math.min(MOST_CORES_OF_A_CHECK, Runtime.getRuntime().availableProcessors()));
        }
        // Only core's simulations run the same classes for long enough. The logs' loads Kafka anew for each test.
        if (!job.name().startsWith("core.")) {
            command.addAll(FRUGAL);
        }
        if (job.kind() == Kind.CLASS) {
            preparedHome(job).ifPresent(home -> command.add("-Dtwinlog.home=" + home));
        }
        properties.forEach((name, value) -> command.add("-D" + name + "=" + value));
        command.addAll(
                List.of("-cp", classPath, OneClass.class.getName(), Checkout.PACKAGE + job.name(), folder.toString()));
        return (job.kind() == Kind.UNIT ? new ProcessBuilder(command) : systemTest(job, command))
                .directory(job.source().toFile());
    }

    ProcessBuilder oneCase(Job job, Path folder, int basePort) {
        ProcessBuilder script = systemTest(
                job,
                List.of(checkout.cases().resolve("run").toString(), job.source().toString()));
        script.environment()
                .putAll(Map.of("BASE_PORT", String.valueOf(basePort), "TMPDIR", folder.toString(), "KEEP", "failed"));
        preparedHome(job).ifPresent(home -> script.environment().put("RELEASE", home.toString()));
        return script.directory(checkout.root().resolve("system-tests").toFile());
    }

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    private Optional<Path> preparedHome(Job job) {
        return prepared == null ? Optional.empty() : prepared.homeFor(job);
    }

    private ProcessBuilder systemTest(Job job, List<String> command) {
        ProcessBuilder test = new ProcessBuilder(inOwnSession(command));
        List<String> options = new ArrayList<>(FRUGAL);
        if (prepared != null && preparedHome(job).isPresent()) {
            options.addAll(prepared.commandOptions());
        }
        test.environment().put("TWINLOG_OPTS", String.join(" ", options));
        return test;
    }

    /** Linux shares a busy CPU out by session. In the runner's, all classes together would get what one node does. */
    private static List<String> inOwnSession(List<String> command) {
        List<String> all = new ArrayList<>(command);
        if (Files.isExecutable(SETSID)) {
            all.add(0, SETSID.toString());
        }
        return all;
    }

    private static String home(Class<?> type) {
        return Path.of(URI.create(
                        type.getProtectionDomain().getCodeSource().getLocation().toString()))
                .toString();
    }
}
