package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.lang.ProcessBuilder.Redirect;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * A JVM that belongs to a folder and serves on a port. Any later command can find it by its pid
 * file, and tells it from a stranger with a reused pid by a mark on its command line.
 */
record JavaProcess(String name, Path dir, int port) {
    private static final Duration START_LIMIT = Duration.ofMinutes(3);
    private static final Duration STOP_LIMIT = Duration.ofMinutes(2);

    /** A process has no command line for a moment while it replaces its program. */
    private static final Duration EXEC_GRACE = Duration.ofMillis(500);

    private static final Path SETSID = Path.of("/usr/bin/setsid");

    Path output() {
        return dir.resolve("node.log");
    }

    /** Starts the process without waiting for it to serve, and returns its pid. */
    long launch(List<String> arguments) {
        return launch(arguments, Map.of());
    }

    long launch(List<String> arguments, Map<String, String> environment) {
        List<String> command = new ArrayList<>();
        // Linux shares a busy CPU out by session, so in ours all nodes together would get what one program does.
        if (Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.addAll(List.of(Installation.java(), mark()));
        command.addAll(arguments);
        Disk.io(() -> Files.createDirectories(dir));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(output().toFile()));
        builder.environment().putAll(environment);
        Process process = Disk.io(builder::start);
        Disk.write(dir.resolve("pid"), process.pid() + "\n");
        Await.within(START_LIMIT, () -> !process.isAlive() || hasBecomeJava(process));
        return process.pid();
    }

    /** It has the mark as setsid too, but would then seem to have stopped for a moment, and be launched twice. */
    private boolean hasBecomeJava(Process process) {
        String line = process.info().commandLine().orElse("");
        return line.contains(mark() + " ") && !line.contains(" " + Installation.java() + " " + mark());
    }

    void awaitServing() {
        Await.until(
                START_LIMIT,
                () -> {
                    if (!Await.within(EXEC_GRACE, this::isRunning)) {
                        throw new Refusal(name + " stopped while starting; see " + output() + ".");
                    }
                    return Ports.answers(port);
                },
                () -> name + " did not start in time; see " + output() + ".");
    }

    boolean isRunning() {
        return handle().isPresent();
    }

    Optional<ProcessHandle> handle() {
        Path file = dir.resolve("pid");
        if (!Files.exists(file)) {
            return Optional.empty();
        }
        long pid = Long.parseLong(Disk.io(() -> Files.readString(file)).trim());
        return ProcessHandle.of(pid)
                .filter(process -> process.info().commandLine().orElse("").contains(mark() + " "));
    }

    /** Signals all at once, as a region fails, and returns those that were running. */
    static List<JavaProcess> signal(String signal, List<JavaProcess> processes) {
        List<JavaProcess> running =
                processes.stream().filter(JavaProcess::isRunning).toList();
        List<ProcessHandle> handles =
                running.stream().flatMap(one -> one.handle().stream()).toList();
        switch (signal) {
            case "KILL" -> handles.forEach(ProcessHandle::destroyForcibly);
            case "TERM" -> handles.forEach(ProcessHandle::destroy);
            default -> {
                // Java cannot send other signals, and the shell's kill is the only one on every machine.
                Stream<String> shell = Stream.of("sh", "-c", "kill -" + signal + " \"$@\"", "sh");
                Stream<String> pids = handles.stream().map(handle -> String.valueOf(handle.pid()));
                ProcessBuilder kill =
                        new ProcessBuilder(Stream.concat(shell, pids).toList());
                Disk.io(kill.redirectError(Redirect.DISCARD)::start).onExit().join();
            }
        }
        return running;
    }

    /** A limit of one byte on the size of files fails writes as a full disk does, and needs no privileges. */
    void forbidWrites() {
        handle().ifPresent(process -> tool("prlimit", "--fsize=1", "--pid=" + process.pid()));
    }

    /** Runs a tool that must succeed, and returns what it printed. */
    static String tool(String... command) {
        Process process = Disk.io(new ProcessBuilder(command).redirectErrorStream(true)::start);
        String output = new String(Disk.io(process.getInputStream()::readAllBytes), StandardCharsets.UTF_8);
        if (process.onExit().join().exitValue() != 0) {
            throw new Refusal(command[0] + " failed: " + output.strip());
        }
        return output;
    }

    /** A dying process gives up its sockets and file locks after it has lost its command line. */
    void awaitEnded() {
        Await.until(
                STOP_LIMIT,
                () -> !isRunning() && Ports.isFree(port),
                () -> name + " did not stop in time; see " + output() + ".");
    }

    private String mark() {
        return "-Dtwinlog.sandbox=" + dir;
    }
}
