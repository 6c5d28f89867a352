package io.twinlog.lab.sandbox;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/** A finished run of the {@code twinlog} command, in a process of its own. */
public record CommandRun(int exitCode, String stdout, String stderr) {
    static final Duration LIMIT = Duration.ofMinutes(15);

    /** What the command printed with {@code --json}, whatever its exit code. */
    public JsonNode json() {
        return Disk.io(() -> Json.TEXT.readTree(stdout));
    }

    /** This run if it succeeded, or else a refusal with the command's own last words. */
    public CommandRun orThrow() {
        if (exitCode != 0) {
            throw new Refusal(stderr.isBlank() ? stdout.strip() : stderr.strip());
        }
        return this;
    }

    /** Runs a command of a release, with nothing added to its arguments. */
    public static CommandRun of(Installation release, List<String> arguments) {
        return of(release, arguments, LIMIT);
    }

    static CommandRun of(Installation release, List<String> arguments, Duration limit) {
        List<String> command = new ArrayList<>(List.of(Installation.java()));
        command.addAll(Launcher.SHORT_LIVED);
        command.addAll(release.commandLine());
        command.addAll(arguments);
        Path folder = Disk.io(() -> Files.createTempDirectory("twinlog-command"));
        Path stdout = folder.resolve("stdout");
        Path stderr = folder.resolve("stderr");
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectOutput(stdout.toFile()).redirectError(stderr.toFile());
        Process process = Disk.io(builder::start);
        try {
            Await.until(
                    limit,
                    () -> !process.isAlive(),
                    () -> "%s did not end in time. %s"
                            .formatted(arguments, Disk.io(() -> Files.readString(stderr)))
                            .strip());
            return Disk.io(
                    () -> new CommandRun(process.exitValue(), Files.readString(stdout), Files.readString(stderr)));
        } finally {
            process.destroyForcibly();
            Disk.deleteTree(folder);
        }
    }
}
