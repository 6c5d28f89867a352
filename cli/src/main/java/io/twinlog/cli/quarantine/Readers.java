package io.twinlog.cli.quarantine;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined.Reads;
import io.twinlog.core.call.Quarantined.Saved;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Suffix;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Which groups had committed offsets beyond quarantined records, and so had dealt with them. */
final class Readers {
    private record Place(String link, int generation, String topic, int partition) {}

    private final Map<Place, Map<String, Long>> committed = new HashMap<>();

    Readers(Holdings holdings, List<Saved> ranges) {
        Set<List<Object>> noted = new HashSet<>();
        for (Reads reads : holdings.notes().reads()) {
            noted.add(List.of(reads.link(), reads.generation()));
            reads.byGroup().forEach((group, suffixes) -> {
                for (Suffix read : suffixes) {
                    committed
                            .computeIfAbsent(
                                    new Place(reads.link(), reads.generation(), read.topic(), read.partition()),
                                    same -> new HashMap<>())
                            .put(group, read.suffixEnd());
                }
            });
        }
        Set<List<Object>> known = new HashSet<>();
        for (Event event : holdings.events()) {
            FlipReport report = event.report();
            if (report != null
                    && report.kind() == FlipReport.Kind.REJOIN
                    && noted.contains(List.<Object>of(report.link(), report.generation()))) {
                report.suffixes().forEach(suffix -> known.add(List.of(report.generation(), suffix)));
            }
        }
        for (Saved saved : ranges) {
            boolean rejoined =
                    saved.transactions() != null && noted.contains(List.<Object>of(saved.link(), saved.generation()));
            if (!rejoined && !known.contains(List.<Object>of(saved.generation(), saved.range()))) {
                throw new Refusal(
                        "This cluster does not know which groups read " + saved.id()
                                + ", since only an old writer's rejoin notes that; ask that cluster, or choose with --generation.");
            }
        }
    }

    void count(RangeReader range, Map<String, Long> counts) {
        Saved saved = range.saved();
        Map<String, Long> groups = committed.getOrDefault(
                new Place(
                        saved.link(),
                        saved.generation(),
                        saved.range().topic(),
                        saved.range().partition()),
                Map.of());
        range.forEach(record -> groups.forEach((group, offset) -> {
            if (record.offset() < offset) {
                counts.merge(group, 1L, Long::sum);
            }
        }));
    }
}
