package io.twinlog.suite;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.fail;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Disabled;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Plants each way in which a job can end. */
@Timeout(300)
class RunTest {
    private static final Duration AMPLE = Duration.ofMinutes(4);

    private Checkout checkout;

    @BeforeEach
    void makeACheckout(@TempDir Path root) throws IOException {
        checkout = new Checkout(root);
        Files.createDirectories(root.resolve("target"));
        Files.writeString(root.resolve("target/test-classpath.txt"), System.getProperty("java.class.path"));
        Path run = Files.createDirectories(checkout.cases()).resolve("run");
        assertThat(Files.writeString(run, "#!/bin/sh\nexec sh \"$1\"\n")
                        .toFile()
                        .setExecutable(true))
                .isTrue();
    }

    @ParameterizedTest
    @CsvSource({
        "Passes, 1 0 1, ''",
        "Fails, 1 1 0, planted",
        "FailsToSetUp, 0 1 0, planted",
        "FailsToTearDown, 1 1 0, planted",
        "Crashes, 0 1 0, status 3",
        "ExitsQuietly, 0 1 0, ended before its tests",
        "IsEmpty, 0 1 0, no tests",
        "IsMissing, 0 1 0, status 1"
    })
    void aClassIsJudgedAndOnlyAFailureKeepsItsLogs(String name, String count, String why) {
        Outcome outcome = runClass(name, AMPLE);

        assertThat(outcome.count()).isEqualTo(Count.parse(count));
        assertThat(outcome.why()).contains(why);
        assertThat(Files.exists(checkout.folder(outcome.job()))).isEqualTo(outcome.failed());
    }

    @Test
    void aFailureKeepsTheLogsOfASharedSandbox() {
        Outcome outcome = runClass("FailsOnASharedSandbox", AMPLE);

        assertThat(checkout.folder(outcome.job())).isDirectoryRecursivelyContaining("glob:**/node.log");
    }

    @Test
    void aClassThatHangsFails() {
        Outcome outcome = runClass("Hangs", Duration.ofSeconds(3));

        assertThat(outcome.count()).isEqualTo(Count.FAILED);
        assertThat(outcome.why()).contains("did not end in 3 s");
    }

    @ParameterizedTest
    @CsvSource({"exit 0, 1 0 0", "exit 1, 0 1 0", "exit 77, 0 0 1", "kill -9 $$, 0 1 0"})
    void aCaseIsJudgedByItsStatus(String script, String count) throws IOException {
        assertThat(runCase(script).count()).isEqualTo(Count.parse(count));
    }

    @Test
    void aNodeThatItsCaseLeftBehindIsEnded() throws IOException {
        Outcome outcome = runCase("""
                mkfifo "$TMPDIR/up" "$TMPDIR/never"
                sh -c 'echo $$ >"$TMPDIR/up"; read -r _ <"$TMPDIR/never"' "-Dtwinlog.sandbox=$TMPDIR/node" &
                cat "$TMPDIR/up"
                exit 1
                """);

        long pid = Long.parseLong(outcome.why().lines().findFirst().orElseThrow());
        // Nothing may be there to reap it, but a dead process has no command line.
        while (ProcessHandle.of(pid).flatMap(node -> node.info().commandLine()).isPresent()) {
            assertThat(Thread.currentThread().isInterrupted()).as("it lives on").isFalse();
        }
    }

    @Test
    void newTestsAreFoundWithoutAStoredCost() throws IOException {
        Path tests = Files.createDirectories(checkout.root().resolve("new/src/test/java/io/twinlog/a"));
        for (String name : new String[] {"NewTest", "NewIT", "Helper"}) {
            Files.createFile(tests.resolve(name + ".java"));
        }
        Files.writeString(checkout.cases().resolve("new.py"), "main(check)\n");
        Files.writeString(checkout.cases().resolve("support.py"), "def main(check):\n");

        assertThat(checkout.jobs())
                .extracting(job -> job.kind() + " " + job.name())
                .containsExactly("LINT lint", "CLASS a.NewIT", "UNIT a.NewTest", "CASE new.py");
    }

    private Outcome runClass(String name, Duration limit) {
        return run(new Job("suite.RunTest$" + name, Kind.UNIT, checkout.root(), Kind.UNIT.guess), limit);
    }

    private Outcome runCase(String script) throws IOException {
        Path file = Files.writeString(checkout.cases().resolve("planted.py"), script);
        return run(new Job("planted.py", Kind.CASE, file, Kind.CASE.guess), AMPLE);
    }

    private Outcome run(Job job, Duration limit) {
        return new Run(job, new Programs(checkout, Map.of(), null), limit).toItsEnd();
    }

    static class Passes {
        @Test
        void hasAssertionsOn() {
            assertThat(Passes.class.desiredAssertionStatus()).isTrue();
        }

        @Test
        @Disabled
        void isLeftOut() {
            fail("planted");
        }
    }

    static class FailsOnASharedSandbox extends Fails {
        @BeforeAll
        static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path sandbox) throws IOException {
            Files.createFile(sandbox.resolve("node.log"));
        }
    }

    static class Good {
        @Test
        void hasItsRoot() {
            assertThat(System.getProperty("twinlog.root")).isNotNull();
        }
    }

    static class Fails extends Good {
        @Test
        void fails() {
            fail("planted");
        }
    }

    static class FailsToSetUp extends Good {
        @BeforeAll
        static void fails() {
            fail("planted");
        }
    }

    static class FailsToTearDown extends Good {
        @AfterAll
        static void fails() {
            fail("planted");
        }
    }

    static class Crashes {
        @Test
        void crashes() {
            Runtime.getRuntime().halt(3);
        }
    }

    static class ExitsQuietly {
        @Test
        void exits() {
            System.exit(0);
        }
    }

    static class Hangs {
        @Test
        void hangs() throws InterruptedException {
            new CountDownLatch(1).await();
        }
    }

    static class IsEmpty {}
}
