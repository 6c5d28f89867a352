package io.twinlog.cli;

import java.util.ArrayList;
import picocli.CommandLine.Model.CommandSpec;
import java.util.List;
import picocli.CommandLine.ParameterException;
import io.twinlog.core.Refusal;
import picocli.CommandLine.Spec;
import picocli.CommandLine.Command;
import picocli.CommandLine.Unmatched;

/** People look for it, and the nearest name, failover, would lose records. */
@Command(name = "failback", hidden = true, description = "A failback is a rejoin and then a switchover.")
final class FailbackCommand implements Runnable {
    @Spec
    CommandSpec command;

    @Unmatched
    List<String> ignored = new ArrayList<>();

    @Override
    public void run() {
        String steps = "A failback is two commands, both against the old writer: 'twinlog rejoin', then 'twinlog switchover'.";
        throw new ParameterException(command.commandLine(), steps, new Refusal(steps));
    }
}
