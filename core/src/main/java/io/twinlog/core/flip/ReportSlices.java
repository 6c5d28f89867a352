package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.call.Done;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.store.Json;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * A report whose lists would not fit one batch of the metadata log beside its flip. It is stored ahead, a slice at a
 * time, and the flip's own commit names the slices.
 *
 * @param names none if the report is small
 */
record ReportSlices(FlipReport.Kind kind, int generation, List<String> names) {
    private static final String KEY = "report-slices";
    private static final String PREFIX = "report.";
    /** A flip's commit holds a small report three times, and the cuts. */
    private static final int SMALL_CHARS = 200_000;

    private static final int SLICE_CHARS = 1_000_000;

    static CompletableFuture<ReportSlices> store(Job job, FlipReport report) {
        String json = Json.write(report);
        // Two drivers may be at this, and their slices must not mix.
        String prefix = PREFIX + job.site.randomIds.get() + ".";
        List<String> names = new ArrayList<>();
        CompletableFuture<Done> stored = completedFuture(Done.DONE);
        for (int start = 0; json.length() > SMALL_CHARS && start < json.length(); ) {
            int end = Math.min(json.length(), start + SLICE_CHARS);
            end += Character.isHighSurrogate(json.charAt(end - 1)) ? 1 : 0;
            String name = prefix + names.size();
            Map<String, String> slice = Map.of(name, Json.write(json.substring(start, end)));
            stored = stored.thenCompose(earlier -> job.retry(() -> job.site.store(job.link.at(), job.link, slice)));
            names.add(name);
            start = end;
        }
        return stored.thenApply(all -> new ReportSlices(report.kind(), report.generation(), names));
    }

    /** What puts these slices in the place of the last report's, and of any that an interrupted job left. */
    Map<String, String> attachments(Site site, Link link) {
        Map<String, String> changes = new HashMap<>();
        for (String name : site.cluster.attachmentNames(link.name())) {
            if (name.startsWith(PREFIX) && !names.contains(name)) {
                changes.put(name, "");
            }
        }
        changes.put(KEY, names.isEmpty() ? "" : Json.write(this));
        return changes;
    }

    /** A stored report with the lists that were left out of it. */
    static FlipReport whole(Site site, Link link, FlipReport stored) {
        return site.cluster
                .attachment(link.name(), KEY, ReportSlices.class)
                .filter(slices -> slices.kind == stored.kind() && slices.generation == stored.generation())
                .map(slices -> slices.names.stream()
                        .map(name -> site.cluster
                                .attachment(link.name(), name, String.class)
                                .orElseThrow(() -> new Site.Overtaken(link.name())))
                        .collect(Collectors.joining()))
                .map(json -> Json.read(json, FlipReport.class).withTimes(stored.phaseMs(), stored.lossWindow()))
                .orElse(stored);
    }
}
