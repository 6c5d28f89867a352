package io.twinlog.lab.drill;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.MappingIterator;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import io.twinlog.lab.drill.load.Payload;
import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Accounted;
import io.twinlog.lab.drill.record.Event.ExportedAsCommitted;
import io.twinlog.lab.drill.record.Event.LeftOut;
import io.twinlog.lab.drill.record.Event.Read;
import io.twinlog.lab.drill.record.Event.Replayed;
import io.twinlog.lab.drill.record.Recorder;
import io.twinlog.lab.sandbox.CommandRun;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Stream;

/** Records what the quarantine's commands say and do. */
record Books(Layout layout, Workspace workspace, Operator.Commands commands) {
    /** Asks what a failover lost, once its old writer has rejoined. */
    void account(int flip, Site writer) {
        long atUs = Clock.nowUs();
        List<CommandRun> runs = Stream.of(List.of("lost"), List.of("lost", "--records"))
                .parallel()
                .map(words -> commands.run(writer, words.toArray(String[]::new)))
                .toList();
        JsonNode report = runs.get(0).json();
        if (!report.has("complete")
                || runs.stream()
                        .anyMatch(run ->
                                (run.exitCode() == 0) != report.path("complete").asBoolean())) {
            throw new Refusal("lost failed, or its exit status belies its answer: " + report + " "
                    + runs.get(1).stderr().strip());
        }
        record(workspace.books("lost-" + flip), recorder -> {
            recorder.accept(new Accounted(
                    flip,
                    atUs,
                    report.at("/window/kept_until_ms").asLong() * 1_000,
                    runs.get(0).exitCode() == 0 ? "" : report.path("unknown").toString()));
            entries(runs.get(1)).forEach(entry -> recorder.accept(read(entry, new Client(Role.LOST, flip))));
        });
    }

    /** Records what both clusters' quarantines hold, in place of any earlier export. */
    void export() {
        Arrays.stream(Site.values()).parallel().forEach(this::export);
    }

    private void export(Site site) {
        List<JsonNode> entries =
                entries(commands.run(site, "quarantine", "export").orThrow());
        record(
                workspace.books("quarantine-" + site),
                recorder -> entries.forEach(entry -> {
                    Role role = entry.path("before_cut").asBoolean() ? Role.EXPORTED_BEFORE_CUT : Role.QUARANTINE;
                    Read read = read(entry, role.at(site));
                    recorder.accept(read);
                    if (entry.path("transaction").asText().equalsIgnoreCase("committed")) {
                        recorder.accept(new ExportedAsCommitted(read.transaction()));
                    }
                }));
    }

    /** Replays all that each of these clusters holds, in turn. The load must have stopped. */
    void replay(List<Site> holders, String writer) {
        boolean whole = true;
        List<Event> events = new ArrayList<>();
        for (Site site : holders) {
            CommandRun run = commands.run(
                    site,
                    "quarantine",
                    "replay",
                    "--all",
                    "--transactions=committed",
                    "--producers-done",
                    "--writer=" + writer);
            if (!run.json().has("ranges")) {
                throw new Refusal(
                        "The replay from " + site + " failed: " + run.stderr().strip());
            }
            workspace.save(workspace.dir().resolve("reports").resolve("replay-" + site + ".json"), run.stdout());
            run.json()
                    .path("left_out")
                    .forEach(one -> events.add(new LeftOut(one.path("producer").asText())));
            whole &= run.exitCode() == 0 && events.isEmpty();
        }
        events.add(new Replayed(whole));
        record(workspace.books("replay"), events::forEach);
    }

    private List<JsonNode> entries(CommandRun run) {
        try (MappingIterator<JsonNode> lines =
                Json.TEXT.readerFor(JsonNode.class).readValues(run.stdout())) {
            return lines.readAll().stream()
                    .filter(entry -> layout.has(entry.required("topic").asText()))
                    .toList();
        } catch (IOException e) {
            throw new Refusal("A command's records could not be read (" + e + ").");
        }
    }

    private Read read(JsonNode entry, Client reader) {
        JsonNode holder =
                entry.hasNonNull("value") ? entry : entry.path("headers").path(0);
        return Payload.read(
                layout.number(
                        entry.required("topic").asText(),
                        entry.required("partition").asInt()),
                reader,
                entry.required("offset").asLong(),
                -1,
                ByteBuffer.wrap(Base64.getDecoder().decode(holder.path("value").asText(""))));
    }

    private static void record(Path folder, Consumer<Recorder> events) {
        try (Recorder recorder = new Recorder(folder)) {
            events.accept(recorder);
        } catch (IOException e) {
            throw new Refusal(folder + " cannot be written (" + e + "); choose another --dir.");
        }
    }
}
