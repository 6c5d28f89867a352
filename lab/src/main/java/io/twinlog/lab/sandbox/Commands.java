package io.twinlog.lab.sandbox;

import java.io.PrintWriter;
import java.io.StringWriter;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.spi.ToolProvider;

/**
 * Runs a sandbox's commands, each in a JVM of its own as an operator does. Only a poll, which is a question asked again
 * straight after its answer, runs in this JVM: starting one for each look took as much CPU as the brokers.
 */
final class Commands {
    private static final Set<String> QUESTIONS = Set.of("status", "check", "history");
    private static final Duration STRAIGHT_AFTER = Duration.ofSeconds(2);

    /** About what starting a JVM takes, so that a poll comes no more often for being cheap. */
    private static final Duration PAUSE = Duration.ofMillis(400);

    /** The system tests have little data, and so give up on a command sooner than a drill does. */
    private static final Duration LIMIT =
            Duration.ofSeconds(Long.getLong("twinlog.test.commandLimitSeconds", CommandRun.LIMIT.toSeconds()));

    private final Installation release;
    private final Map<List<String>, Long> answeredNanos = new ConcurrentHashMap<>();

    Commands(Installation release) {
        this.release = release;
    }

    CommandRun run(List<String> arguments) {
        Long last = answeredNanos.get(arguments);
        boolean isPoll = last != null && System.nanoTime() - last < STRAIGHT_AFTER.toNanos();
        CommandRun run = (isPoll ? ToolProvider.findFirst("twinlog") : Optional.<ToolProvider>empty())
                .map(tool -> poll(tool, arguments))
                .orElseGet(() -> CommandRun.of(release, arguments, LIMIT));
        if (QUESTIONS.contains(arguments.get(0))) {
            answeredNanos.put(arguments, System.nanoTime());
        }
        return run;
    }

    private static CommandRun poll(ToolProvider tool, List<String> arguments) {
        Await.pause(PAUSE);
        StringWriter stdout = new StringWriter();
        StringWriter stderr = new StringWriter();
        int exitCode = tool.run(
                new PrintWriter(stdout, true), new PrintWriter(stderr, true), arguments.toArray(String[]::new));
        return new CommandRun(exitCode, stdout.toString(), stderr.toString());
    }
}
