package io.twinlog.cli;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toList;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.report.AbortedTransaction;
import io.twinlog.core.report.Attention;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.FlipReport.Kind;
import io.twinlog.core.report.Suffix;
import io.twinlog.core.store.Json;
import io.twinlog.core.sync.Names;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.TreeMap;

/** Presents the report of a flip. */
final class FlipText {
    private static final int ROWS = 10;

    private FlipText() {}

    /** A rejoin makes no cuts: its partitions are its suffixes. */
    static ObjectNode json(FlipReport report) {
        ObjectNode json = Json.TEXT.valueToTree(report);
        json.put("kind", report.kind().name().toLowerCase(Locale.ROOT));
        if (report.kind() == Kind.REJOIN) {
            json.set("partitions", json.get("suffixes"));
        }
        var attention = json.putArray("needs_attention");
        report.needsAttention()
                .forEach(one -> attention
                        .addObject()
                        .put("name", one.name())
                        .put("kind", one.kind())
                        .put("action", one.action()));
        if (wasLossy(report)) {
            json.set("not_seen", Json.TEXT.valueToTree(Attention.UNSEEN));
        }
        return json;
    }

    private static boolean wasLossy(FlipReport report) {
        return report.kind() == Kind.FAILOVER && !report.dryRun() && !report.lossless();
    }

    /** @param cluster how a sentence about it starts */
    static String of(FlipReport report, String cluster) {
        boolean leftAlone = report.kind() == Kind.FAILOVER && !report.dryRun();
        return headline(report, cluster)
                + details(report)
                + (leftAlone ? "When the other cluster is back, run 'twinlog rejoin' against it." : "");
    }

    static String details(FlipReport report) {
        String were = report.dryRun() ? "would be" : "were";
        StringBuilder text = new StringBuilder();
        if (report.doubt() != null) {
            text.append("It %s not lossless, since %s.\n".formatted(report.dryRun() ? "is" : "was", report.doubt()));
        }
        if (report.lossless()) {
            text.append(
                    report.kind() == Kind.REJOIN
                            ? "The failover was lossless: no client was told of what goes to quarantine, and a replay leaves it out.\n"
                            : "No acknowledged writes %s lost.\n".formatted(were));
        } else if (report.lossWindow() != null) {
            text.append(window(report.lossWindow(), were));
        }
        if (!report.partitions().isEmpty()) {
            text.append("\nCuts (the first offset of the new generation):\n")
                    .append(Text.table(
                            report.partitions(),
                            ROWS,
                            cut -> List.of(cut.topic(), cut.partition(), cut.cutOffset()),
                            "TOPIC",
                            "PARTITION",
                            "CUT"));
        }
        if (!report.suffixes().isEmpty()) {
            text.append("\nOffsets that %s moved to quarantine (%s in all):\n"
                            .formatted(were, Text.number(offsets(report.suffixes()))))
                    .append(ranges(report.suffixes()));
        } else if (report.kind() == Kind.REJOIN) {
            text.append("No records ").append(were).append(" truncated.\n");
        }
        List<Suffix> gaps = report.gaps();
        if (gaps == null && report.kind() == Kind.FAILOVER) {
            text.append(
                    "\nWhether the old writer deleted records before they were copied is not known; see 'twinlog history'.\n");
        } else if (gaps != null && !gaps.isEmpty()) {
            text.append("\nOffsets that the old writer deleted before they were copied:\n")
                    .append(ranges(gaps));
        }
        if (!report.abortedTransactions().isEmpty()) {
            String which = report.kind() == Kind.REJOIN
                    ? "Transactions that had committed here and"
                    : "Open transactions that";
            text.append("\n%s %s aborted:\n".formatted(which, were)).append(transactions(report.abortedTransactions()));
        }
        if (!report.keptTransactions().isEmpty()) {
            text.append("\nOpen transactions that %s kept:\n".formatted(were))
                    .append(transactions(report.keptTransactions()));
        }
        names(text, "Producers that the new writer told that a lost transaction had committed", report.lostCommits());
        names(text, "Groups that had read past the cut and " + were + " rewound", report.rewoundGroups());
        names(text, "Partitions that stay closed until they recover", report.pending());
        text.append(attention(report));
        if (!report.phaseMs().isEmpty()) {
            text.append(report.phaseMs().entrySet().stream()
                    .map(phase -> phase.getKey() + " " + Text.time(phase.getValue()))
                    .collect(joining(", ", "\nTime: ", ".\n")));
        }
        return text.toString();
    }

    private static String attention(FlipReport report) {
        StringBuilder text = new StringBuilder();
        report.needsAttention().stream()
                .collect(groupingBy(Attention::kind, TreeMap::new, toList()))
                .forEach((kind, some) -> text.append("\nNeeds attention (%s): %s.\n  %s\n"
                        .formatted(
                                kind,
                                Text.some(some.stream().map(Attention::name).toList(), ROWS),
                                some.get(0).action())));
        if (wasLossy(report)) {
            text.append("\nThese may need a hand too, and no report can name them:\n");
            Attention.UNSEEN.forEach(kind -> text.append("  ").append(kind).append('\n'));
        }
        return text.toString();
    }

    private static String window(FlipReport.LossWindow window, String were) {
        Instant until = Instant.ofEpochMilli(window.untilMs());
        Long fromMs = window.fromMs();
        return fromMs == null
                ? "Writes that %s lost date from before %s; how long before is not known.\n".formatted(were, until)
                : "Any writes that %s lost date from %s to %s (%s).\n"
                        .formatted(were, Instant.ofEpochMilli(fromMs), until, Text.time(window.untilMs() - fromMs));
    }

    /** The largest first. */
    static String ranges(List<Suffix> ranges) {
        return Text.table(
                ranges.stream()
                        .sorted(Comparator.comparingLong(range -> range.suffixStart() - range.suffixEnd()))
                        .toList(),
                ROWS,
                range -> List.of(range.topic(), range.partition(), range.suffixStart(), range.suffixEnd()),
                "TOPIC",
                "PARTITION",
                "FROM",
                "UP TO");
    }

    static long offsets(List<Suffix> ranges) {
        return ranges.stream()
                .mapToLong(range -> range.suffixEnd() - range.suffixStart())
                .sum();
    }

    private static String headline(FlipReport report, String cluster) {
        return "%s the %s of link '%s' in generation %d.\n"
                .formatted(
                        report.dryRun() ? "Dry run, nothing changed. " + cluster + " would be" : cluster + " is",
                        report.kind() == Kind.REJOIN ? "standby" : "writer",
                        report.link(),
                        report.generation());
    }

    private static String transactions(List<AbortedTransaction> parts) {
        return Text.table(
                parts,
                ROWS,
                open -> List.of(open.producerId(), open.topic(), open.partition(), open.firstOffset()),
                "PRODUCER",
                "TOPIC",
                "PARTITION",
                "FROM");
    }

    private static void names(StringBuilder text, String label, List<String> names) {
        if (!names.isEmpty()) {
            text.append("\n%s: %s.\n".formatted(label, Text.some(names, ROWS)));
        }
    }

    static String leftBehind(List<String> topics) {
        return topics.isEmpty()
                ? ""
                : "\nLEFT BEHIND, since their first copy had not ended: " + Names.some(topics)
                        + ". They are in no link, and stay on the old writer with the groups that were added with them.";
    }
}
