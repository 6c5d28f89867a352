package io.twinlog.system.clients;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;

/** A running application, and all that it has printed. */
final class Application implements AutoCloseable {
    /** Null for a framework. */
    final Client client;

    private final String name;
    private final Process process;
    private final List<Line> lines = Collections.synchronizedList(new ArrayList<>());

    record Line(long timeMs, String event, List<String> words) {
        Stored stored() {
            return new Stored(words.get(0), Integer.parseInt(words.get(1)), Long.parseLong(words.get(2)), words.get(3));
        }

        /** Names one of the things that must each go on after a flip. */
        String activity() {
            return event.equals("committed") ? event : event + " " + words.get(0) + " " + words.get(1);
        }
    }

    Application(Client client, String bootstrapServers, List<String> settings, Path logs) throws IOException {
        this(client.application(), client, client.command(bootstrapServers, settings), logs);
    }

    Application(Framework framework, String bootstrapServers, Path folder) throws IOException {
        this(framework.application(), null, framework.command(bootstrapServers, folder), folder);
    }

    private Application(String name, Client client, List<String> command, Path logs) throws IOException {
        this.client = client;
        this.name = name;
        process = new ProcessBuilder(command)
                .redirectError(logs.resolve(name + ".log").toFile())
                .start();
        Thread reader = new Thread(this::listen, name);
        reader.setDaemon(true);
        reader.start();
    }

    String events() {
        return client.application() + "-events";
    }

    String transfers() {
        return client.application() + "-transfers";
    }

    List<Line> lines(String... events) {
        List<String> wanted = List.of(events);
        return List.copyOf(lines).stream()
                .filter(line -> wanted.contains(line.event()))
                .toList();
    }

    /** Whether it has, since then, committed, written to every partition, and read from every partition. */
    boolean hasWorkedSince(long timeMs) {
        return activitiesSince(timeMs).size() == 1 + 3 * JavaApplication.PARTITIONS;
    }

    List<String> activitiesSince(long timeMs) {
        return lines("sent", "read", "committed").stream()
                .filter(line -> line.timeMs() > timeMs)
                .map(Line::activity)
                .distinct()
                .toList();
    }

    void noteStuckSince(long timeMs) {
        note(new Line(
                timeMs,
                "failed",
                List.of("stuck, but for", activitiesSince(timeMs).toString())));
    }

    private void note(Line line) {
        lines.add(line);
        if (List.of("failed", "aborted", "unknown", "restarted").contains(line.event())) {
            System.out.println(name + " " + line);
        }
    }

    private void listen() {
        try (BufferedReader output = process.inputReader()) {
            output.lines()
                    .map(line -> List.of(line.split(" ")))
                    .filter(words -> words.size() > 1 && words.get(0).matches("\\d{13}"))
                    .forEach(words ->
                            note(new Line(Long.parseLong(words.get(0)), words.get(1), words.subList(2, words.size()))));
        } catch (IOException | UncheckedIOException e) {
            // Closing the application closes its output too.
            process.destroyForcibly();
        }
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
