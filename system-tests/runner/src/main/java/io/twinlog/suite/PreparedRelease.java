package io.twinlog.suite;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** This run's own copy of the build, whose sandboxes start for less; see {@code lab.sandbox.Preparation}. */
final class PreparedRelease implements AutoCloseable {
    /** Finishing costs about what this many sandboxes save. */
    static final int PAYS_FROM = 5;

    /** These are about the agent as users load it. Nodes on other Kafka jars, or with JVM options, always load it so. */
    private static final Pattern AS_BUILT = Pattern.compile("DemoIT|system\\.install\\.InstallIT");

    private final Path folder;
    private final FileChannel lock;
    private @Nullable Process finishing;

    private PreparedRelease(Path folder, FileChannel lock) {
        this.folder = folder;
        this.lock = lock;
    }

    /** Takes the first folder that no other run of this checkout has. */
    static PreparedRelease begin(Checkout checkout) throws IOException, InterruptedException {
        Path all = Files.createDirectories(checkout.runs().resolveSibling("prepared"));
        for (int number = 0; ; number++) {
            FileChannel lock = FileChannel.open(all.resolve(number + ".lock"), CREATE, WRITE);
            if (lock.tryLock() != null) {
                PreparedRelease prepared = new PreparedRelease(all.resolve(String.valueOf(number)), lock);
                if (prepared.step("begin", checkout.release()).waitFor() != 0) {
                    throw new IOException("The build could not be copied; see " + prepared.log());
                }
                return prepared;
            }
            lock.close();
        }
    }

    Optional<Path> homeFor(Job job) {
        return AS_BUILT.matcher(job.name()).matches() ? Optional.empty() : Optional.of(home());
    }

    /** The JVM's options for {@code bin/twinlog}. */
    List<String> commandOptions() {
        Path archive = folder.resolve("lib.jsa");
        return Files.exists(archive) ? List.of("-XX:SharedArchiveFile=" + archive) : List.of();
    }

    /** Once a system test has ended, its nodes have recorded the classes that most others need. */
    void ended(Job job, int systemTestsWaiting) throws IOException {
        if (finishing == null && job.kind().startsSandboxes() && systemTestsWaiting >= PAYS_FROM - 1) {
            finishing = step("finish", home());
        }
    }

    /** Why the sandboxes have stayed as dear as ever, if they have. */
    Optional<String> failure() {
        return finishing != null && !finishing.isAlive() && finishing.exitValue() != 0
                ? Optional.of("The build could not be prepared, so the run took longer; see " + log())
                : Optional.empty();
    }

    @Override
    public void close() throws IOException {
        if (finishing != null) {
            List<ProcessHandle> tools = finishing.descendants().toList();
            finishing.destroyForcibly();
            tools.forEach(ProcessHandle::destroyForcibly);
        }
        Run.delete(folder);
        lock.close();
    }

    private Process step(String name, Path release) throws IOException {
        return new ProcessBuilder(
                        Programs.java(),
                        "-XX:TieredStopAtLevel=1",
                        "-Dtwinlog.home=" + release,
                        "-cp",
                        release + "/lib/*",
                        "io.twinlog.lab.sandbox.Preparation",
                        name,
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(log().toFile())
                .start();
    }

    private Path home() {
        return folder.resolve("release");
    }

    private Path log() {
        return Path.of(folder + ".log");
    }
}
