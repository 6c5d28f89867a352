package io.twinlog.suite;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.junit.platform.engine.discovery.DiscoverySelectors.selectClass;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.LocalTime;
import java.util.stream.Stream;
import org.junit.platform.engine.TestExecutionResult;
import org.junit.platform.launcher.TestExecutionListener;
import org.junit.platform.launcher.TestIdentifier;
import org.junit.platform.launcher.core.LauncherDiscoveryRequestBuilder;
import org.junit.platform.launcher.core.LauncherFactory;
import org.junit.platform.launcher.listeners.SummaryGeneratingListener;
import org.junit.platform.launcher.listeners.TestExecutionSummary;

/** The main class of a test class's JVM. Its arguments are the class and the folder for its results. */
public final class OneClass implements TestExecutionListener {
    static final String COUNT = "count.txt";
    static final String FAILURES = "failures.txt";
    static final String LOGS = "logs";

    private static final int FRAMES = 12;

    /** A node's log is at most at FOLDER/sandbox/CLUSTER/NODE/node.log. */
    private static final int LOG_DEPTH = 5;

    private final Path folder;

    private OneClass(Path folder) {
        this.folder = folder;
    }

    public static void main(String[] arguments) {
        int status = 1;
        try {
            run(arguments[0], Path.of(arguments[1]));
            status = 0;
        } catch (IOException | RuntimeException | Error e) {
            e.printStackTrace();
        } finally {
            // Tests leave threads behind.
            System.exit(status);
        }
    }

    private static void run(String name, Path folder) throws IOException {
        SummaryGeneratingListener listener = new SummaryGeneratingListener();
        LauncherFactory.create()
                .execute(
                        LauncherDiscoveryRequestBuilder.request()
                                .selectors(selectClass(name))
                                .build(),
                        listener,
                        new OneClass(folder));
        TestExecutionSummary summary = listener.getSummary();
        try (PrintWriter failures = new PrintWriter(folder.resolve(FAILURES).toFile(), UTF_8)) {
            summary.printFailuresTo(failures, FRAMES);
        }
        Count count = new Count(
                summary.getTestsSucceededCount(),
                summary.getTotalFailureCount(),
                summary.getTestsSkippedCount() + summary.getTestsAbortedCount() + summary.getContainersAbortedCount());
        Path draft = Files.writeString(folder.resolve(COUNT + ".new"), count.text());
        Files.move(draft, folder.resolve(COUNT), StandardCopyOption.ATOMIC_MOVE);
    }

    @Override
    public void executionStarted(TestIdentifier test) {
        say("STARTED", test);
    }

    @Override
    public void executionFinished(TestIdentifier test, TestExecutionResult result) {
        say(result.getStatus().name(), test);
        result.getThrowable().ifPresent(Throwable::printStackTrace);
        if (result.getStatus() == TestExecutionResult.Status.FAILED) {
            keepLogs();
        }
    }

    /** JUnit deletes the folder of a sandbox that a class's tests share, even if one of them has failed. */
    private void keepLogs() {
        Path kept = folder.resolve(LOGS);
        try (Stream<Path> files = Files.find(folder, LOG_DEPTH, (file, unused) -> file.endsWith("node.log"))) {
            for (Path log : files.filter(file -> !file.startsWith(kept)).toList()) {
                Path copy = kept.resolve(folder.relativize(log));
                Files.createDirectories(copy.getParent());
                Files.copy(log, copy, StandardCopyOption.REPLACE_EXISTING);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void say(String what, TestIdentifier test) {
        if (test.isTest()) {
            System.out.println(LocalTime.now() + " " + what + " " + test.getLegacyReportingName());
        }
    }
}
