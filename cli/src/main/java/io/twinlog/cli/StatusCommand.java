package io.twinlog.cli;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.time.Duration;
import java.time.LocalTime;
import java.time.temporal.ChronoUnit;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "status",
        description = "Show this cluster's view of its links, the worst first.",
        footer = {
            "  twinlog status --bootstrap-server west-1:9092 --watch",
            "  twinlog status --bootstrap-server west-1:9092 --by broker",
            "  twinlog status --bootstrap-server west-1:9092 --json"
        })
final class StatusCommand extends ClusterCommand {
    private static final String CLEAR_SCREEN = "\033[H\033[J";

    @Option(names = "--watch", description = "Refresh until interrupted. With --json, one document a line.")
    boolean watch;

    @Option(
            names = "--interval",
            defaultValue = "1s",
            paramLabel = "TIME",
            description = "The time between refreshes (${DEFAULT-VALUE}).")
    Duration interval;

    enum By {
        BROKER
    }

    @Option(names = "--by", paramLabel = "broker", description = "Show where each broker's writes wait.")
    @Nullable
    By by;

    @Override
    protected void run(Remote cluster) throws InterruptedException {
        show(cluster);
        while (watch && !output.out().checkError()) {
            Thread.sleep(interval.toMillis());
            try {
                show(cluster);
            } catch (NoAnswer | Refusal e) {
                // The last good screen must not stay up as if it were true.
                clear();
                output.result(Map.of("error", Futures.message(e)), () -> Futures.message(e));
            }
        }
    }

    private void show(Remote cluster) {
        LinkStatuses statuses = LinkStatuses.ask(cluster, options.link());
        if (watch) {
            cluster.learnBrokers();
        }
        clear();
        if (by == null) {
            statuses.print(
                    output, status -> Json.TEXT.<ObjectNode>valueToTree(status).without("by_broker"), StatusText::of);
        } else {
            statuses.print(output, BrokerTables::json, BrokerTables::text);
        }
    }

    private void clear() {
        if (watch && !output.json()) {
            String time = LocalTime.now().truncatedTo(ChronoUnit.SECONDS).toString();
            output.out().print((Boolean.getBoolean("twinlog.screen") ? CLEAR_SCREEN : "\n") + time + "  ");
        }
    }
}
