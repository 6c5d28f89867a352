package io.twinlog.cli;

import io.twinlog.core.Refusal;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import picocli.CommandLine.Option;

/** Asks a person at a terminal before a step that cannot be taken back, wherever the output goes. Scripts are never asked. */
public final class Confirmation {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation at a terminal.")
    boolean yes;

    public void ask(String question) {
        ask(() -> question);
    }

    /** Whether {@link #ask} waits for an answer. */
    boolean asks() {
        // The launcher sets it, since Java cannot tell whether standard input alone is a terminal.
        return !yes && Boolean.getBoolean("twinlog.keyboard");
    }

    /** @param question worked out only if there is someone to ask */
    public void ask(Supplier<String> question) {
        if (asks()) {
            show(Text.printable(question.get()) + " [y/N] ");
            awaitYes();
        }
    }

    static void awaitYes() {
        try {
            String answer = new BufferedReader(new InputStreamReader(System.in, StandardCharsets.UTF_8)).readLine();
            if (answer == null || !answer.strip().matches("(?i)y(es)?")) {
                throw new Refusal("Nothing was changed; answer y, or add --yes, to go ahead.");
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static void show(String prompt) {
        try {
            Files.writeString(Path.of("/dev/tty"), prompt, StandardOpenOption.WRITE);
        } catch (IOException noTerminalDevice) {
            System.err.print(prompt);
        }
    }
}
