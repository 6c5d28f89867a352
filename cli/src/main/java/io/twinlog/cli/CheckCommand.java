package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.call.Operator.Status;
import io.twinlog.core.report.LinkStatus;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import picocli.CommandLine.Command;

@Command(
        name = "check",
        description = "Say whether a failover would work now, and at what cost. Exits with 1 if it would not.",
        footer = "  twinlog check --bootstrap-server west-1:9092")
final class CheckCommand extends ClusterCommand {
    @Override
    protected void run(Remote cluster) {
        LinkStatus status = cluster.ask(new Status(options.link()));
        boolean ready = status.problems().stream().noneMatch(Problem::blocking)
                && (status.promotable() || status.phase().takesWrites());
        ObjectNode json = Json.TEXT.valueToTree(status);
        json.put("ready", ready).remove("lags");
        output.result(
                json,
                () -> (ready ? "READY for a failover.\n" : "NOT READY for a failover.\n")
                        + StatusText.summary(status)
                        + StatusText.section(StatusText.problems(status.problems(), Integer.MAX_VALUE, "")));
        failIf(!ready);
    }
}
