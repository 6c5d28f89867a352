package io.twinlog.cli;

import io.twinlog.core.call.Operator;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-restore",
        description = "Let the logs of this writer stand, after a restore from a backup or a loss of power or disks. "
                + "The standby moves the records that they lack to its quarantine, and drops such group offsets.",
        footer = "  twinlog link accept-restore --bootstrap-server east-1:9092")
final class AcceptRestoreCommand extends ClusterCommand {
    @Mixin
    Confirmation confirmation;

    @Override
    protected void run(Remote cluster) {
        confirmation.ask("Make the standby drop the records and offsets that this cluster lacks?");
        cluster.order(new Operator.AcceptRestore(options.link()));
        output.result(
                Map.of("accepted", true),
                () -> "This cluster's records stand. 'twinlog quarantine list' on the standby shows what it drops.");
    }
}
