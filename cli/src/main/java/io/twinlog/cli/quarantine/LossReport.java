package io.twinlog.cli.quarantine;

import io.twinlog.cli.Text;
import io.twinlog.core.report.Suffix;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * What a failover lost.
 *
 * @param complete false if there may be more, for the reasons in {@code unknown}
 * @param records those that the old writer had taken, outside transactions or in committed ones, and the writer lacks
 * @param resent those that their producers sent again by themselves, which are not gone
 * @param replayed those that a replay has put back
 * @param doubtful those that may have been resent or replayed, or may be gone
 * @param uncommitted those of aborted and open transactions, which never took effect
 * @param unacknowledged after a lossless failover, all that the old writer has saved so far and the writer lacks
 * @param groups how many of the records that are gone each group had dealt with; null if that is not known
 * @param gaps what the old writer deleted before it was copied; null if that is not known
 */
record LossReport(
        String link,
        int generation,
        boolean lossless,
        boolean complete,
        List<String> unknown,
        Window window,
        long records,
        long resent,
        long replayed,
        long doubtful,
        long uncommitted,
        long unacknowledged,
        Map<String, Long> topics,
        List<Producer> transactions,
        @Nullable Map<String, Long> groups,
        @Nullable List<Suffix> gaps) {
    private static final int ROWS = 20;

    /**
     * Each is in milliseconds since 1970, or null if it is not known.
     *
     * @param keptUntilMs all that was acknowledged before then has survived, by the new writer's clock
     * @param lostUntilMs the old writer acknowledged nothing after then, by the same clock
     * @param failoverMs when the new writer opened, by its clock
     * @param firstTimestampMs the earliest among the records that are gone, by their producers' clocks
     */
    record Window(
            @Nullable Long keptUntilMs,
            @Nullable Long lostUntilMs,
            @Nullable Long failoverMs,
            @Nullable Long firstTimestampMs,
            @Nullable Long lastTimestampMs) {}

    record Producer(String transactionalId, int transactions, long records, Set<String> topics) {}

    String text() {
        if (lossless) {
            return ("The failover of link '%s' to generation %d was lossless, and left 0 records gone.\n"
                            + "  Not counted: %s in quarantine that no client was told had taken effect.\n")
                    .formatted(link, generation, Text.count(unacknowledged, "record"));
        }
        StringBuilder text = new StringBuilder();
        unknown.forEach(
                reason -> text.append("NOT FULLY KNOWN: ").append(reason).append(".\n"));
        text.append("The failover of link '%s' to generation %d left %s%s gone.\n"
                .formatted(link, generation, complete ? "" : "at least ", Text.count(records, "record")));
        text.append("  They were acknowledged between %s and %s. The new writer opened at %s.\n"
                .formatted(time(window.keptUntilMs()), time(window.lostUntilMs()), time(window.failoverMs())));
        if (window.firstTimestampMs() != null) {
            text.append("  Their timestamps: %s to %s.\n"
                    .formatted(time(window.firstTimestampMs()), time(window.lastTimestampMs())));
        }
        text.append("  Not counted: %,d sent again by their producers, %,d replayed, %,d never committed.\n\n"
                .formatted(resent, replayed, uncommitted));
        text.append(counts(topics, "TOPIC", "RECORDS"));
        text.append(section(Text.table(
                transactions,
                ROWS,
                one -> List.of(
                        one.transactionalId(), one.transactions(), one.records(), String.join(", ", one.topics())),
                "TRANSACTIONAL ID",
                "TRANSACTIONS",
                "RECORDS",
                "TOPICS")));
        if (groups != null) {
            text.append(section(counts(groups, "GROUP", "HAD PROCESSED")));
        } else if (records > 0) {
            text.append("\nWhich groups had processed them is not known.\n");
        }
        if (gaps != null && !gaps.isEmpty()) {
            text.append("\nThe old writer had also deleted %s before they were copied; see 'twinlog history'.\n"
                    .formatted(Text.count(
                            gaps.stream()
                                    .mapToLong(gap -> gap.suffixEnd() - gap.suffixStart())
                                    .sum(),
                            "offset")));
        }
        return text.toString();
    }

    private static String counts(Map<String, Long> counts, String... headings) {
        return Text.table(
                counts.entrySet().stream()
                        .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                        .toList(),
                ROWS,
                count -> List.of(count.getKey(), Text.number(count.getValue())),
                headings);
    }

    private static String section(String table) {
        return table.isEmpty() ? "" : "\n" + table;
    }

    private static String time(@Nullable Long epochMs) {
        return epochMs == null
                ? "an unknown time"
                : Instant.ofEpochMilli(epochMs).toString();
    }
}
