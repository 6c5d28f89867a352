package io.twinlog.suite;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One run of a job, from an empty folder to its outcome. It leaves no process behind. */
final class Run {
    private static final String OUTPUT = "output.txt";
    private static final int KNOWN_ISSUE = 77;
    private static final int LINES_SHOWN = 40;
    private static final int LONGEST_LINE = 1000;

    private final Job job;
    private final Programs programs;
    private final Path folder;
    private final Duration limit;
    private volatile @Nullable Family family;

    Run(Job job, Programs programs, Duration limit) {
        this.job = job;
        this.programs = programs;
        this.folder = programs.checkout().folder(job);
        this.limit = limit;
    }

    Outcome toItsEnd() {
        try {
            delete(folder);
            Files.createDirectories(folder);
            Outcome outcome =
                    switch (job.kind()) {
                        case LINT -> run(programs.lint(folder));
                        case UNIT, CLASS -> run(programs.testClass(job, folder));
                        case CASE -> runCase();
                    };
            if (!outcome.failed()) {
                delete(folder);
            }
            return outcome;
        } catch (IOException | InterruptedException | RuntimeException e) {
            return new Outcome(job, Count.FAILED, new Cost(0, 0, 0), "It could not be run: " + e);
        }
    }

    void look(Map<ProcessHandle, String> everyone) {
        Family started = family;
        if (started != null) {
            started.look(everyone);
        }
    }

    void kill() {
        Family started = family;
        if (started != null) {
            started.kill();
        }
    }

    private Outcome runCase() throws IOException, InterruptedException {
        try (CasePorts ports = CasePorts.take()) {
            return run(programs.oneCase(job, folder, ports.base()));
        }
    }

    private Outcome run(ProcessBuilder program) throws IOException, InterruptedException {
        long startNanos = System.nanoTime();
        Process process = program.redirectErrorStream(true)
                .redirectOutput(folder.resolve(OUTPUT).toFile())
                .start();
        Family started = new Family(process.toHandle(), folder);
        family = started;
        boolean ended;
        try {
            process.getOutputStream().close();
            ended = process.waitFor(limit.toMillis(), TimeUnit.MILLISECONDS);
        } finally {
            started.kill();
        }
        Cost cost = started.cost(TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos));
        return ended
                ? judge(process.exitValue(), cost)
                : failure(cost, "It did not end in " + limit.toSeconds() + " s.");
    }

    private Outcome judge(int status, Cost cost) throws IOException {
        if (job.kind() == Kind.CASE && status == KNOWN_ISSUE) {
            return new Outcome(job, Count.SKIPPED, cost, "");
        }
        if (status != 0) {
            return failure(cost, "It ended with status " + status + ".");
        }
        if (job.kind() == Kind.CASE || job.kind() == Kind.LINT) {
            return new Outcome(job, Count.PASSED, cost, "");
        }
        if (!Files.exists(folder.resolve(OneClass.COUNT))) {
            return failure(cost, "Its JVM ended before its tests did.");
        }
        Count count = Count.parse(Files.readString(folder.resolve(OneClass.COUNT)));
        if (count.equals(Count.NONE)) {
            return failure(cost, "It has no tests; add one, or give it another name.");
        }
        List<String> failures = lines(OneClass.FAILURES);
        return new Outcome(
                job, count, cost, String.join("\n", failures.subList(0, Math.min(LINES_SHOWN, failures.size()))));
    }

    private Outcome failure(Cost cost, String sentence) throws IOException {
        List<String> output = lines(OUTPUT);
        List<String> last = output.subList(Math.max(0, output.size() - LINES_SHOWN), output.size());
        return new Outcome(job, Count.FAILED, cost, String.join("\n", last) + "\n" + sentence);
    }

    private List<String> lines(String file) throws IOException {
        return new String(Files.readAllBytes(folder.resolve(file)), UTF_8)
                .lines()
                .map(line -> line.substring(0, Math.min(LONGEST_LINE, line.length())))
                .toList();
    }

    /** As far as it can: a process that has just been killed may still have written something. */
    static void delete(Path folder) throws IOException {
        if (Files.exists(folder)) {
            try (Stream<Path> files = Files.walk(folder)) {
                files.sorted(Comparator.reverseOrder())
                        .forEach(file -> file.toFile().delete());
            }
        }
    }
}
