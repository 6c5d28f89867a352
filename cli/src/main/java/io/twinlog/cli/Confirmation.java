package io.twinlog.cli;

import io.twinlog.core.Refusal;
import java.io.Console;
import picocli.CommandLine.Option;

/** Asks a person at a terminal before a step that cannot be taken back. Scripts are never asked. */
public final class Confirmation {
    @Option(
            names = {"-y", "--yes"},
            description = "Do not ask for confirmation at a terminal.")
    boolean yes;

    public void ask(String question) {
        Console console = System.console();
        if (yes || console == null) {
            return;
        }
        String answer = console.readLine("%s [y/N] ", question);
        if (answer == null || !answer.strip().matches("(?i)y(es)?")) {
            throw new Refusal("Nothing was changed; answer y, or add --yes, to go ahead.");
        }
    }
}
