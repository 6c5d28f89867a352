package io.twinlog.cli;

import io.twinlog.core.call.Operator;
import io.twinlog.core.call.Operator.Events;
import io.twinlog.core.call.Operator.ReadHistory;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "history",
        description = "List this cluster's past flips, truncations and gaps.",
        footer = {
            "  twinlog history --bootstrap-server west-1:9092",
            "  twinlog history --bootstrap-server west-1:9092 --reports"
        })
final class HistoryCommand extends ClusterCommand {
    @Option(names = "--reports", description = "Print each event's report too. The JSON always has them.")
    boolean reports;

    @Override
    protected void run(Remote cluster) {
        Events history = cluster.ask(new ReadHistory(options.link()));
        if (history.events().isEmpty() && options.link() != null) {
            // A deleted link has a history, and an unknown one is refused here.
            cluster.ask(new Operator.DescribeLink(options.link()));
        }
        output.result(history, () -> text(history.events()));
    }

    private String text(List<Event> events) {
        if (events.isEmpty()) {
            return "Nothing has happened on this cluster yet.";
        }
        if (reports) {
            return events.stream().map(HistoryCommand::report).collect(Collectors.joining("\n"));
        }
        return Text.table(
                EventLines.of(events),
                Integer.MAX_VALUE,
                event -> List.of(
                        time(event), event.link(), event.generation(), event.kind(), orderedBy(event), event.summary()),
                "TIME",
                "LINK",
                "GENERATION",
                "EVENT",
                "ORDERED BY",
                "SUMMARY");
    }

    private static String report(Event event) {
        FlipReport report = event.report();
        String heading = "== %s %s: %s\n".formatted(time(event), event.kind(), event.summary());
        return report == null
                ? heading + FlipText.ranges(event.ranges())
                : heading + "Ordered by " + orderedBy(event) + ".\n" + FlipText.details(report);
    }

    private static String orderedBy(Event event) {
        if (event.rehearsal() != null) {
            return event.rehearsal().start().orderedBy();
        }
        FlipReport report = event.report();
        return report == null ? "-" : report.orderedBy() + (report.vouched() ? " (vouched)" : "");
    }

    private static Instant time(Event event) {
        return Instant.ofEpochMilli(event.timeMs()).truncatedTo(ChronoUnit.SECONDS);
    }
}
