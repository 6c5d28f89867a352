package io.twinlog.cli.console;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * All that the page shows.
 *
 * @param links all that the console watches
 */
public record Picture(
        String link,
        List<String> links,
        String witness,
        long nowMs,
        List<Region> regions,
        List<Sample> samples,
        List<Entry> events) {
    /**
     * One cluster's own view.
     *
     * @param name the operator's name for it, or else its address
     * @param status null if it does not answer now, and then {@code error} says why
     * @param answeredMs when it last answered; null if never
     */
    public record Region(
            String name,
            @Nullable LinkStatus status,
            @Nullable String error,
            @Nullable Long answeredMs) {}

    /** The lag at one time. Null is unknown, and leaves a gap in the chart. */
    public record Sample(
            long timeMs,
            @Nullable Long lagRecords,
            @Nullable Long pointAgeMs,
            @Nullable Long lossMs) {}

    /** An event of the history, without its long lists. */
    public record Entry(
            long timeMs,
            String cluster,
            int generation,
            String kind,
            String summary,
            @Nullable String orderedBy) {
        static Entry of(String cluster, Event event) {
            FlipReport report = event.report();
            return new Entry(
                    event.timeMs(),
                    cluster,
                    event.generation(),
                    event.kind(),
                    event.summary(),
                    report == null ? null : report.orderedBy());
        }
    }
}
