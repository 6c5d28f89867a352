package io.twinlog.core.report;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a cluster's history.
 *
 * @param id the same for a repeated report of the same event, which replaces the earlier one
 * @param kind such as switchover, failover, rejoin, truncation or gap
 * @param ranges the records that were dropped or never copied
 * @param abortedTransactions those that began below the ranges of a truncation, and had committed in them
 */
public record Event(
        String id,
        long timeMs,
        String link,
        int generation,
        String kind,
        String summary,
        List<Suffix> ranges,
        @Nullable FlipReport report,
        List<AbortedTransaction> abortedTransactions,
        @Nullable DoubtfulCommit commit,
        @JsonInclude(JsonInclude.Include.NON_NULL) @Nullable RehearsalReport rehearsal) {
    /** The kind that says that an old writer's suffixes were never acknowledged, since the failover was lossless. */
    public static final String UNACKNOWLEDGED = "unacknowledged";

    /** Overrules {@link #UNACKNOWLEDGED}: the new writer has since lost records that the failover had kept. */
    public static final String BELOW_CUT = "below-cut";

    /** Its ranges were on a replica that came back during a rejoin. Their leaders should have saved them. */
    public static final String LATE = "late";

    public Event {
        abortedTransactions = Objects.requireNonNullElse(abortedTransactions, List.of());
    }

    public Event(
            String id,
            long timeMs,
            String link,
            int generation,
            String kind,
            String summary,
            List<Suffix> ranges,
            @Nullable FlipReport report,
            List<AbortedTransaction> abortedTransactions,
            @Nullable DoubtfulCommit commit) {
        this(id, timeMs, link, generation, kind, summary, ranges, report, abortedTransactions, commit, null);
    }

    public Event(
            String id,
            long timeMs,
            String link,
            int generation,
            String kind,
            String summary,
            List<Suffix> ranges,
            @Nullable FlipReport report) {
        this(id, timeMs, link, generation, kind, summary, ranges, report, List.of(), null);
    }
}
