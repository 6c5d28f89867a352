package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.ErrorCode;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.Problem;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "check",
        description = "Say whether a failover would work now, and at what cost. Exits with 1 if it would not.",
        footer = "  twinlog check --bootstrap-server west-1:9092")
final class CheckCommand extends ClusterCommand {
    @Option(
            names = "--clients",
            paramLabel = "HOST:PORT,...",
            description =
                    "A following listener. Also requires that the name of each of the writer's brokers leads to the standby too.")
    @Nullable
    Addresses clients;

    private final List<Problem> ofClients = new ArrayList<>();

    @Override
    protected void run(Remote cluster) {
        if (clients != null) {
            try (Remote listener = options.connect(clients.list(), null)) {
                SecondAddresses.problem(listener).ifPresent(ofClients::add);
            }
        }
        LinkStatuses statuses = LinkStatuses.ask(cluster, options.link());
        statuses.print(
                output,
                status -> {
                    ObjectNode json = Json.TEXT.valueToTree(status);
                    json.set("problems", Json.TEXT.valueToTree(problems(status)));
                    return json.put("ready", isReady(status))
                            .put("code", isReady(status) ? null : ErrorCode.NOT_READY)
                            .without(List.of("lags", "by_broker"));
                },
                status -> StatusText.alarm(status)
                        + verdict(isReady(status), status)
                        + StatusText.summary(status)
                        + StatusText.section(StatusText.problems(problems(status), Integer.MAX_VALUE, "")));
        failIf(!statuses.all().stream().allMatch(this::isReady));
    }

    /** The mode may have been chosen with care, so neither status nor the alerts keep warning of it. */
    private List<Problem> problems(LinkStatus status) {
        List<Problem> problems = new ArrayList<>(status.problems());
        problems.addAll(ofClients);
        if (status.protection().equals(LinkStatus.ASYNCHRONOUS)) {
            problems.add(new Problem(
                    LinkStatus.ASYNCHRONOUS,
                    false,
                    "The link is asynchronous, so its last acknowledged writes would be lost with the writer.",
                    "To lose none, for a round trip on each write, run "
                            + PolicyOptions.commandForSync(options.bootstrap, status.link()) + "."));
        }
        return problems;
    }

    /** A standby that is joining has a blocking problem, unless a failover would work. */
    private boolean isReady(LinkStatus status) {
        return problems(status).stream().noneMatch(Problem::blocking)
                && (status.promotable() || status.phase().takesWrites() || status.phase() == Phase.REJOINING);
    }

    /** With the writer dead every sync fails, and that must not read as "do not fail over". */
    private static String verdict(boolean ready, LinkStatus status) {
        if (ready) {
            return "READY for a failover.\n";
        }
        if (status.has(Problem.LINE_CUT)) {
            return "DO NOT FAIL OVER: the writer is alive behind a cut line.\n";
        }
        return status.promotable()
                ? "AT RISK: the standby is promotable, but see the problems below.\n"
                : "NOT READY for a failover.\n";
    }
}
