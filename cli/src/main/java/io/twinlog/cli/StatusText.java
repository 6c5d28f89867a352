package io.twinlog.cli;

import static java.util.stream.Collectors.joining;

import io.twinlog.core.report.LinkStatus;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** Presents a status on one screen, however many partitions the link has. */
final class StatusText {
    private static final int PARTITIONS = 5;
    private static final int PROBLEMS = 3;
    private static final int ERROR_LENGTH = 70;

    private StatusText() {}

    static String of(LinkStatus status) {
        List<PartitionLag> behind = status.lags().stream()
                .filter(lag -> !Objects.equals(lag.lagRecords(), 0L))
                .toList();
        return String.join(
                "",
                summary(status),
                section(problems(status.problems(), PROBLEMS, "'twinlog check' lists all")),
                section(Text.table(
                        behind,
                        PARTITIONS,
                        lag -> List.of(
                                lag.topic() + "-" + lag.partition(),
                                Text.number(lag.lagRecords()),
                                Text.time(lag.lagMs())),
                        "PARTITION BEHIND",
                        "RECORDS",
                        "TIME")),
                section(Text.table(
                        status.syncs(), Integer.MAX_VALUE, StatusText::row, "SYNC", "LAST SUCCESS", "LAST ERROR")));
    }

    static String summary(LinkStatus status) {
        StringBuilder text = new StringBuilder("Link '%s': this cluster is %s, generation %d (%s%s).\n"
                .formatted(
                        status.link(),
                        status.role().equals("fenced") ? "fenced" : "the " + status.role(),
                        status.generation(),
                        status.phase().name().toLowerCase(Locale.ROOT),
                        status.paused() ? ", paused" : ""));
        if (status.activity() != null) {
            text.append("  Under way: ").append(status.activity()).append('\n');
        }
        text.append("  Other cluster: ").append(Objects.requireNonNullElse(status.peerRole(), Text.UNKNOWN));
        if (!status.phase().writerSide()) {
            text.append(".  Promotable: ").append(status.promotable() ? "yes" : "NO");
        }
        text.append(".\n  Lag in records: %s, over %s of %s.\n"
                .formatted(
                        Text.number(status.lagRecords()),
                        Text.count(status.partitions(), "partition"),
                        Text.count(status.topics(), "topic")));
        figure(text, status, "recovery_point_age_ms", "Recovery point age");
        figure(text, status, "records_at_risk", "Records that a failover would lose");
        return text.toString();
    }

    /** Those that block a failover come first. */
    static String problems(List<Problem> problems, int limit, String whereTheRestIs) {
        return problems.stream()
                        .sorted(Comparator.comparing(problem -> !problem.blocking()))
                        .limit(limit)
                        .map(problem -> "  %s %s\n          %s\n"
                                .formatted(
                                        problem.blocking() ? "PROBLEM" : "warning", problem.text(), problem.remedy()))
                        .collect(joining())
                + (problems.size() > limit
                        ? "  and %d more (%s)\n".formatted(problems.size() - limit, whereTheRestIs)
                        : "");
    }

    static String section(String text) {
        return text.isEmpty() ? "" : "\n" + text;
    }

    private static void figure(StringBuilder text, LinkStatus status, String name, String label) {
        Long value = status.figures().get(name);
        text.append("  %s: %s.\n".formatted(label, name.endsWith("_ms") ? Text.time(value) : Text.number(value)));
    }

    private static List<?> row(SyncHealth sync) {
        String error = Objects.requireNonNullElse(sync.lastError(), "none").replace('\n', ' ');
        return List.of(
                sync.kind(),
                sync.successAgeMs() == null ? "never" : Text.time(sync.successAgeMs()) + " ago",
                error.length() > ERROR_LENGTH ? error.substring(0, ERROR_LENGTH) + "..." : error);
    }
}
