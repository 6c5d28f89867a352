package io.twinlog;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeFalse;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Installation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.LinkedBlockingDeque;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.DynamicTest;
import org.junit.jupiter.api.TestFactory;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.api.parallel.ExecutionMode;

/** Runs the scripts of src/test/python/cases side by side; -Dtwinlog.cases=PATTERN chooses some by path. */
@Execution(ExecutionMode.CONCURRENT)
class CasesIT {
    private static final Path ROOT = Path.of(System.getProperty("twinlog.root"));
    private static final Path CASES = ROOT.resolve("system-tests/src/test/python/cases");
    private static final Path RUNS = ROOT.resolve("system-tests/target/cases");
    private static final Pattern CALLS_MAIN = Pattern.compile("(?m)^\\s*main\\(");
    private static final int KNOWN_ISSUE = 77;
    private static final int LIMIT_MINUTES = 10;

    /** Between the ranges that sandboxes claim by themselves and those that Linux hands out. */
    private final BlockingDeque<Integer> basePorts =
            new LinkedBlockingDeque<>(IntStream.iterate(29_600, port -> port < 32_600, port -> port + 200)
                    .boxed()
                    .toList());

    @TestFactory
    List<DynamicTest> everyCaseHolds() throws IOException {
        assumeTrue(Files.isExecutable(ROOT.resolve(".tools/python/bin/python")), ".ci/run installs Python");
        Pattern chosen = Pattern.compile(System.getProperty("twinlog.cases", ""));
        List<DynamicTest> tests = new ArrayList<>();
        try (Stream<Path> files = Files.walk(CASES)) {
            for (Path file : files.sorted().toList()) {
                String name = CASES.relativize(file).toString();
                if (name.endsWith(".py")
                        && chosen.matcher(name).find()
                        && CALLS_MAIN.matcher(Files.readString(file)).find()) {
                    tests.add(DynamicTest.dynamicTest(name, () -> judge(name)));
                }
            }
        }
        assertThat(tests).isNotEmpty();
        return tests;
    }

    private void judge(String name) throws IOException, InterruptedException {
        Path folder = Files.createDirectories(RUNS.resolve(name));
        Path output = folder.resolve("output.txt");
        int status = run(name, folder, output);
        String said = name + "\n" + Files.readString(output);

        assumeFalse(status == KNOWN_ISSUE, said);
        assertThat(status).as(said).isZero();
    }

    private int run(String name, Path folder, Path output) throws IOException, InterruptedException {
        int basePort = basePorts.take();
        ProcessBuilder script = new ProcessBuilder(
                        CASES.resolve("run").toString(), CASES.resolve(name).toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile());
        script.environment()
                .putAll(Map.of("BASE_PORT", String.valueOf(basePort), "TMPDIR", folder.toString(), "KEEP", "failed"));
        try {
            Process process = script.start();
            if (!process.waitFor(LIMIT_MINUTES, TimeUnit.MINUTES)) {
                process.descendants().forEach(ProcessHandle::destroyForcibly);
                process.destroyForcibly().waitFor();
                takeDownSandboxes(folder);
            }
            return process.exitValue();
        } finally {
            basePorts.add(basePort);
        }
    }

    private static void takeDownSandboxes(Path folder) throws IOException {
        try (Stream<Path> sandboxes = Files.list(folder)) {
            sandboxes
                    .filter(Files::isDirectory)
                    .forEach(dir ->
                            CommandRun.of(Installation.find(), List.of("sandbox", "down", "--dir", dir.toString())));
        }
    }
}
