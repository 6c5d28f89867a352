package io.twinlog.lab.drill.check;

import io.twinlog.lab.sandbox.Usage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;

/** Requires that flips leave nothing behind: no node uses much more late in the run than it did once it was warm. */
public final class GrowthCheck {
    private static final int PARTS = 5;

    /**
     * @param percent with the slack, what may come and go by itself
     * @param unit divides what is reported; rounding before the comparison would hide a small leak
     * @param quartile that stands for a part of the run
     */
    private record Measure(String name, ToLongFunction<Usage> of, long percent, long slack, long unit, int quartile) {
        Measure(String name, ToLongFunction<Usage> of, long percent, long slack, long unit) {
            this(name, of, percent, slack, unit, 2);
        }
    }

    private static final List<Measure> MEASURES = List.of(
            new Measure("heap_kb", Usage::heapKb, 10, 4_000, 1),
            new Measure("threads", Usage::threads, 10, 4, 1),
            new Measure("files", Usage::files, 10, 20, 1),
            new Measure("metadata_kb", usage -> usage.metadata().bytes(), 10, 2_000, 1_000),
            // It swings with the recovery point, but the top of its swing is steady.
            new Measure("snapshot_kb", usage -> usage.metadata().wholeBytes(), 10, 8_000, 1_000, 3),
            new Measure("stray_pieces", usage -> usage.metadata().strayPieces(), 0, 2, 1),
            new Measure("marks", usage -> usage.metadata().marks(), 0, 2, 1),
            // Any producer's lanes may be behind for a moment.
            new Measure("lanes", usage -> usage.metadata().lanes(), 0, 10, 1),
            new Measure("stuck_lanes", usage -> usage.metadata().stuckLanes(), 0, 2, 1));

    private GrowthCheck() {}

    /**
     * Compares the second fifth of the samples, the last fifth, and those between. A leak shows in both
     * steps, whereas Kafka's controller takes another buffer of 8 MiB for its pool at one moment.
     */
    public static Verdict judge(List<Map<String, Usage>> samples) {
        Findings findings = new Findings();
        Map<String, Number> figures = new LinkedHashMap<>();
        int part = samples.size() / PARTS;
        if (part == 0) {
            findings.add(Rule.STEPS_DONE, "growth cannot be judged from fewer than " + PARTS + " flips");
            return new Verdict(findings.violations(), figures, List.of());
        }
        for (Measure measure : MEASURES) {
            long most = Long.MIN_VALUE;
            for (String node : samples.get(0).keySet()) {
                long early = level(samples.subList(part, 2 * part), node, measure);
                long late = level(samples.subList(samples.size() - part, samples.size()), node, measure);
                long middle = level(samples.subList(2 * part, samples.size() - part), node, measure);
                most = Math.max(most, (late - early) / measure.unit());
                if (2 * Math.min(middle - early, late - middle) > early * measure.percent() / 100 + measure.slack()) {
                    findings.add(
                            Rule.NO_GROWTH,
                            "%s of %s went from %d to %d"
                                    .formatted(measure.name(), node, early / measure.unit(), late / measure.unit()));
                }
            }
            figures.put("growth_" + measure.name(), most);
        }
        return new Verdict(findings.violations(), figures, List.of());
    }

    private static long level(List<Map<String, Usage>> samples, String node, Measure measure) {
        return samples.stream()
                .map(sample -> sample.get(node))
                .mapToLong(measure.of())
                .sorted()
                .toArray()[samples.size() * measure.quartile() / 4];
    }
}
