package io.twinlog.core.report;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * One entry of a cluster's history.
 *
 * @param id the same for a repeated report of the same event, which replaces the earlier one
 * @param kind such as switchover, failover, rejoin, truncation or gap
 * @param ranges the records that were dropped or never copied
 */
public record Event(
        String id,
        long timeMs,
        String link,
        int generation,
        String kind,
        String summary,
        List<Suffix> ranges,
        @Nullable FlipReport report) {}
