package io.twinlog.lab.sandbox;

import java.lang.ProcessBuilder.Redirect;
import java.util.List;
import java.util.stream.Stream;

/** Processes that are frozen for half of every 200 ms, until this is closed or this program ends. */
public final class Stutter implements AutoCloseable {
    /** Java cannot send these signals. The loop ends when its input does, and always leaves the processes awake. */
    private static final String LOOP = """
            trap '' INT
            (while kill -0 $$ && kill -STOP "$@"; do sleep 0.1; kill -CONT "$@"; sleep 0.1; done; kill -CONT "$@") &
            read -r never
            kill $!; wait
            kill -CONT "$@"
            """;

    private final Process shell;

    Stutter(List<JavaProcess> processes) {
        Stream<String> pids = processes.stream()
                .flatMap(process -> process.handle().stream())
                .map(handle -> String.valueOf(handle.pid()));
        ProcessBuilder builder = new ProcessBuilder(
                Stream.concat(Stream.of("sh", "-c", LOOP, "sh"), pids).toList());
        shell = Disk.io(builder.redirectError(Redirect.DISCARD)::start);
    }

    @Override
    public void close() {
        Disk.io(() -> {
            shell.getOutputStream().close();
            return shell.onExit().join();
        });
    }
}
