package io.twinlog.lab.drill;

import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.check.Verdict;
import io.twinlog.lab.drill.load.Shard;
import io.twinlog.lab.drill.plan.Profile;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Timeline;
import io.twinlog.lab.drill.sample.Machine;
import io.twinlog.lab.drill.table.TimeTable;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;

/** The folder that holds a drill's evidence. Folders from several machines merge by copying. */
record Workspace(Path dir) {
    private static final String SPAN = "span.json";

    /** When one shard's load ran at its rate. */
    record Span(long startUs, long endUs, int shards) {}

    Path records() {
        return dir.resolve("records");
    }

    Path shard(Shard shard) {
        return records().resolve("shard-" + shard.index());
    }

    Path machines() {
        return dir.resolve("machines");
    }

    /** Says where the time went, and keeps that with the evidence. */
    String saveTimeTable(Profile profile, Verdict verdict, List<Path> nodeLogs) throws IOException {
        String table = TimeTable.of(profile, verdict, Machine.readAll(machines()), nodeLogs);
        save(dir.resolve("time.md"), table);
        return table;
    }

    Path books(String name) {
        return records().resolve(name);
    }

    void saveSpan(Shard shard, long startUs, long endUs) {
        save(shard(shard).resolve(SPAN), Json.write(new Span(startUs, endUs, shard.count())));
    }

    void saveTimeline(Timeline timeline) {
        save(dir.resolve("timeline.json"), Json.write(timeline));
    }

    /** What the operator has done so far, without the load's start and end. */
    Timeline operations() {
        Path file = dir.resolve("timeline.json");
        return Files.exists(file)
                ? load(file, Timeline.class)
                : new Timeline(0, 0, List.of(), List.of(), List.of(), List.of());
    }

    /** The operations within the time in which every shard was running. */
    Timeline timeline() {
        List<Span> spans = new ArrayList<>();
        do {
            spans.add(load(records().resolve("shard-" + spans.size()).resolve(SPAN), Span.class));
        } while (spans.size() < spans.get(0).shards());
        Timeline done = operations();
        return new Timeline(
                spans.stream().mapToLong(Span::startUs).max().orElseThrow(),
                spans.stream().mapToLong(Span::endUs).min().orElseThrow(),
                done.flips(),
                done.rejoins(),
                done.faults(),
                done.problems(),
                periods(),
                List.of());
    }

    /** The operator's own, each on a line with its Unix time and its name. */
    private Map<Long, String> periods() {
        Path file = dir.resolve("periods.txt");
        try {
            return Files.exists(file)
                    ? Files.readAllLines(file).stream()
                            .map(line -> line.split(" ", 2))
                            .collect(Collectors.toMap(
                                    words -> Long.parseLong(words[0]) * Clock.SECOND_US, words -> words[1]))
                    : Map.of();
        } catch (IOException | RuntimeException e) {
            throw new Refusal(file + " cannot be read (" + e + "); give each line a Unix time of its own, and a name.");
        }
    }

    void save(Path file, String text) {
        try {
            Files.createDirectories(file.toAbsolutePath().getParent());
            Files.writeString(file, text);
        } catch (IOException e) {
            throw new Refusal(file + " cannot be written (" + e + "); choose another --dir.");
        }
    }

    private static <T> T load(Path file, Class<T> type) {
        try {
            return Json.read(Files.readString(file), type);
        } catch (IOException e) {
            throw new Refusal(file + " cannot be read; let every shard's load end and copy its folder here.");
        }
    }
}
