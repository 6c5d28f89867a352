package io.twinlog.core.status;

import io.twinlog.core.waits.Histogram;
import io.twinlog.core.waits.Stage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.DoubleSupplier;

/** A stage's histogram as gauges, in the form that Prometheus's {@code histogram_quantile} takes. */
public final class WaitSeries {
    private static final List<Integer> BOUNDS_MS =
            List.of(2, 5, 10, 20, 50, 70, 100, 150, 200, 300, 500, 1000, 2000, 5000);

    private WaitSeries() {}

    public static Map<Metric.Series, DoubleSupplier> of(String link, Stage stage, Histogram histogram) {
        Map<Metric.Series, DoubleSupplier> gauges = new LinkedHashMap<>();
        BOUNDS_MS.forEach(
                ms -> gauges.put(count(link, stage, String.valueOf(ms / 1000.0)), () -> histogram.countUpTo(ms)));
        gauges.put(count(link, stage, "Inf"), () -> histogram.countUpTo(Long.MAX_VALUE));
        gauges.put(new Metric.Series("Wait", "TotalMs", tags(link, stage)), histogram::totalMs);
        return gauges;
    }

    private static Metric.Series count(String link, Stage stage, String upToSeconds) {
        Map<String, String> tags = tags(link, stage);
        tags.put("le", upToSeconds);
        return new Metric.Series("Wait", "Count", tags);
    }

    private static Map<String, String> tags(String link, Stage stage) {
        Map<String, String> tags = new LinkedHashMap<>(Map.of("link", link));
        tags.put("stage", stage.label());
        return tags;
    }
}
