package io.twinlog.system.clients;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** A running application, and all that it has printed. */
final class Application implements AutoCloseable {
    /** Records come several times a second, so a longer time without one is a pause. */
    private static final long PAUSE_MS = 2000;

    final String name;

    /** Null for a framework. */
    final Client client;

    private final Process process;
    private final List<Line> lines = Collections.synchronizedList(new ArrayList<>());
    private final Map<String, Long> lastDoneMs = new ConcurrentHashMap<>();

    record Line(long timeMs, String event, List<String> words) {
        Stored stored() {
            return new Stored(words.get(0), Integer.parseInt(words.get(1)), Long.parseLong(words.get(2)), words.get(3));
        }

        long number() {
            return Long.parseLong(words.get(0));
        }

        /** Names one of the things that must each go on after a flip. */
        String activity() {
            return event.equals("committed") ? event : event + " " + words.get(0) + " " + words.get(1);
        }
    }

    /** @param ageMs how long it had gone on reading that partition since it first read the record */
    record Repeat(Line line, long ageMs) {}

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
        return name + "-events";
    }

    String transfers() {
        return name + "-transfers";
    }

    List<Line> lines(String... events) {
        List<String> wanted = List.of(events);
        return List.copyOf(lines).stream()
                .filter(line -> wanted.contains(line.event()))
                .toList();
    }

    boolean hasWorkedSince(long timeMs) {
        return activitiesSince(timeMs).size() == client.activities();
    }

    /** What it has done since then: committed, and written to or read from which partitions. */
    List<String> activitiesSince(long timeMs) {
        return lastDoneMs.entrySet().stream()
                .filter(done -> done.getValue() > timeMs)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** The reads of records that it had read before. Their age is time spent reading, since a client that waits commits nothing. */
    List<Repeat> repeats() {
        Map<Stored, Long> firstReadMs = new HashMap<>();
        Map<String, Long> lastNewMs = new HashMap<>();
        Map<String, Long> readingMs = new HashMap<>();
        List<Repeat> repeats = new ArrayList<>();
        for (Line line : lines("read")) {
            Long first = firstReadMs.get(line.stored());
            if (first == null) {
                Long last = lastNewMs.put(line.activity(), line.timeMs());
                long sinceMs = last == null ? 0 : Math.min(line.timeMs() - last, PAUSE_MS);
                firstReadMs.put(line.stored(), readingMs.merge(line.activity(), sinceMs, Long::sum));
            } else {
                repeats.add(new Repeat(line, readingMs.get(line.activity()) - first));
            }
        }
        return repeats;
    }

    void noteStuckSince(long timeMs) {
        note(new Line(
                timeMs,
                "failed",
                List.of("stuck, but for", activitiesSince(timeMs).toString())));
    }

    private void note(Line line) {
        lines.add(line);
        if (List.of("sent", "read", "committed").contains(line.event())) {
            lastDoneMs.put(line.activity(), line.timeMs());
        }
        if (List.of("failed", "aborted", "unknown", "restarted", "refused").contains(line.event())) {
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
