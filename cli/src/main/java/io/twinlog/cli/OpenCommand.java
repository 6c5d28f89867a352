package io.twinlog.cli;

import io.twinlog.core.link.Serving;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "open",
        description = "Let a cluster that was first started with the agent serve applications without a link.",
        footer = "  twinlog open --bootstrap-server east-1:9092")
final class OpenCommand extends ClusterCommand {
    @Mixin
    Confirmation confirmation;

    @Override
    protected void run(Remote cluster) {
        confirmation.ask("If this cluster replaces a lost region, it will take the writer's applications. Open it?");
        boolean wasClosed = cluster.order(new Serving.OpenCluster()).closed();
        output.result(
                Map.of("open", true, "was_closed", wasClosed),
                () -> wasClosed ? "This cluster now serves applications." : "This cluster was open already.");
    }
}
