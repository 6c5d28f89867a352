package io.twinlog.cli;

import io.twinlog.core.call.Operator;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "accept-restore",
        description = "Let the records of this writer, which was restored from a backup, stand. "
                + "The standby moves what the backup lacks to its quarantine.",
        footer = "  twinlog link accept-restore --bootstrap-server east-1:9092")
final class AcceptRestoreCommand extends ClusterCommand {
    @Mixin
    Confirmation confirmation;

    @Override
    protected void run(Remote cluster) {
        confirmation.ask("Make the standby drop the records that this cluster's backup lacks?");
        cluster.order(new Operator.AcceptRestore(options.link()));
        output.result(
                Map.of("accepted", true),
                () -> "This cluster's records stand. 'twinlog quarantine list' on the standby shows what it drops.");
    }
}
