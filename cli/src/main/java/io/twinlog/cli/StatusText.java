package io.twinlog.cli;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** Presents a status on one screen, however many partitions the link has. */
final class StatusText {
    private static final int SCREEN_LINES = 23;
    private static final int TABLE_FRAME_LINES = 3;
    private static final int PROBLEMS = 2;
    private static final int SYNCS_A_LINE = 4;

    private StatusText() {}

    static String of(LinkStatus status) {
        List<PartitionLag> behind = status.lags().stream()
                .filter(lag ->
                        !Objects.equals(lag.lagRecords(), 0L) || Objects.requireNonNullElse(lag.keptMs(), 0L) > 0)
                .toList();
        // A failing sync is shown once, with the syncs.
        List<Problem> problems = status.problems().stream()
                .filter(problem -> !problem.code().equals("sync-failing"))
                .toList();
        String head = alarm(status)
                + summary(status)
                + section(problems(problems, PROBLEMS, "'twinlog check' lists all"))
                + section(syncs(status.syncs()));
        int rows = SCREEN_LINES - (int) head.lines().count() - TABLE_FRAME_LINES;
        return head
                + section(Text.table(
                        behind,
                        Math.max(1, rows),
                        lag -> List.of(
                                lag.topic() + "-" + lag.partition(),
                                Text.number(lag.lagRecords()),
                                Text.time(lag.arrivedMs()),
                                Text.time(lag.lagMs()),
                                Text.time(lag.keptMs())),
                        "PARTITION BEHIND",
                        "RECORDS",
                        "TO ARRIVE",
                        "TO REPLICATE",
                        "TO BE KEPT"));
    }

    /** The first line, if there is one that nobody may miss. */
    static String alarm(LinkStatus status) {
        return status.has(Problem.NO_WRITER) ? "NO CLUSTER TAKES WRITES.\n" : "";
    }

    private static String releases(LinkStatus status) {
        Map<String, Long> counts =
                status.releases().values().stream().collect(groupingBy(release -> release, TreeMap::new, counting()));
        return counts.entrySet().stream()
                .map(each -> each.getKey() + " on " + Text.count(each.getValue(), "node"))
                .collect(joining(", "));
    }

    static String summary(LinkStatus status) {
        StringBuilder text = new StringBuilder("Link '%s': this cluster is %s, generation %d (%s%s).\n"
                .formatted(
                        status.link(),
                        status.role().equals("fenced") ? "fenced" : "the " + status.role(),
                        status.generation(),
                        status.phase().takesWrites() && !status.writes()
                                ? "without a lease"
                                : status.phase().name().toLowerCase(Locale.ROOT),
                        status.paused() ? ", paused" : ""));
        if (status.activity() != null) {
            text.append("  Under way: ").append(status.activity()).append('\n');
        }
        text.append("  Other cluster: ").append(Objects.requireNonNullElse(status.peerRole(), Text.UNKNOWN));
        if (!status.phase().writerSide()) {
            text.append(".  Promotable: ").append(status.promotable() ? "yes" : "NO");
        }
        if (!status.releases().isEmpty()) {
            text.append(".  Twinlog ").append(releases(status));
        }
        text.append(".\n  ").append(protection(status));
        text.append(".\n  Lag in records: %s, over %s of %s.\n"
                .formatted(
                        Text.number(status.lagRecords()),
                        Text.count(status.partitions(), "partition"),
                        Text.count(status.topics(), "topic")));
        text.append("  Recovery point age: %s.  Copied records that a failover would cut: %s.\n"
                .formatted(
                        status.figures().containsKey(Bases.FIGURE) && status.zeroLoss()
                                ? "none is needed"
                                : Text.time(status.figures().get("recovery_point_age_ms")),
                        Text.number(status.figures().get("records_at_risk"))));
        return text.toString();
    }

    private static String protection(LinkStatus status) {
        String loss = "A failover would lose: "
                + (status.lossMs() == null ? Text.UNKNOWN : "up to " + Text.time(status.lossMs()) + " of writes");
        if (status.protection().equals(LinkStatus.ASYNCHRONOUS)) {
            return loss;
        }
        return status.doubt() == null
                ? "Protection: " + status.protection() + ".  A failover would lose nothing that was acknowledged"
                : "Protection: DEGRADED, since " + status.doubt() + ".  " + loss;
    }

    /** Those that block a failover come first. */
    static String problems(List<Problem> problems, int limit, String whereTheRestIs) {
        return problems.stream()
                        .sorted(Problem.WORST_FIRST)
                        .limit(limit)
                        .map(problem -> "  %s %s\n          %s\n"
                                .formatted(
                                        problem.blocking() || problem.code().equals(Problem.NO_WRITER)
                                                ? "PROBLEM"
                                                : "warning",
                                        oneLine(problem.text()),
                                        problem.remedy()))
                        .collect(joining())
                + (problems.size() > limit
                        ? "  and %d more (%s)\n".formatted(problems.size() - limit, whereTheRestIs)
                        : "");
    }

    static String section(String text) {
        return text.isEmpty() ? "" : "\n" + text;
    }

    /** A few to a line, then the errors. */
    private static String syncs(List<SyncHealth> syncs) {
        StringBuilder text = new StringBuilder();
        for (int i = 0; i < syncs.size(); i += SYNCS_A_LINE) {
            text.append(syncs.subList(i, Math.min(i + SYNCS_A_LINE, syncs.size())).stream()
                    .map(sync -> sync.kind() + " "
                            + (sync.successAgeMs() == null ? "never" : Text.time(sync.successAgeMs())))
                    .collect(joining(", ", i == 0 ? "  Since last success: " : " ".repeat(22), "\n")));
        }
        syncs.stream()
                .filter(sync -> sync.lastError() != null)
                .forEach(sync -> text.append("  FAILING %s: %s\n".formatted(sync.kind(), oneLine(sync.lastError()))));
        return text.toString();
    }

    private static String oneLine(@Nullable String text) {
        return String.valueOf(text).replace('\n', ' ');
    }
}
