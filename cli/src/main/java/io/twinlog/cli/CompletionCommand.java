package io.twinlog.cli;

import java.util.Map;
import picocli.AutoComplete;
import picocli.CommandLine.Command;

@Command(
        name = "completion",
        description = "Print the completion script for bash and zsh.",
        footer = "  source <(twinlog completion)")
final class CompletionCommand extends BaseCommand {
    @Override
    protected void run() {
        String script = AutoComplete.bash("twinlog", Twinlog.commandLine());
        output.result(Map.of("script", script), () -> script);
    }
}
