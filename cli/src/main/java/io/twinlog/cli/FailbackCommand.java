package io.twinlog.cli;

import io.twinlog.core.Refusal;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Unmatched;

/** People look for it, and the nearest name, failover, would lose records. */
@Command(
        name = "failback",
        hidden = true,
        description = "A failback is a rejoin and then a switchover.",
        footer = {
            "  twinlog rejoin --bootstrap-server east-1:9092",
            "  twinlog switchover --bootstrap-server east-1:9092"
        })
final class FailbackCommand extends BaseCommand {
    @Unmatched
    List<String> ignored = new ArrayList<>();

    @Override
    protected void run() {
        String steps =
                "A failback is two commands, both against the old writer: 'twinlog rejoin', then 'twinlog switchover'.";
        throw new ParameterException(output.command.commandLine(), steps, new Refusal(steps));
    }
}
