package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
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

    static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    Path output() {
        return dir.resolve("node.log");
    }

    /** Starts the process without waiting for it to serve, and returns its pid. */
    long launch(List<String> arguments, boolean detached) {
        List<String> command = new ArrayList<>();
        if (detached && Files.isExecutable(SETSID)) {
            command.add(SETSID.toString());
        }
        command.addAll(List.of(java(), mark()));
        command.addAll(arguments);
        Disk.io(() -> Files.createDirectories(dir));
        ProcessBuilder builder = new ProcessBuilder(command)
                .directory(dir.toFile())
                .redirectErrorStream(true)
                .redirectOutput(Redirect.appendTo(output().toFile()));
        long pid = Disk.io(builder::start).pid();
        Disk.write(dir.resolve("pid"), pid + "\n");
        Await.within(EXEC_GRACE, this::isRunning);
        return pid;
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
