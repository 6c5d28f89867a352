package io.twinlog.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.waits.Histogram;
import io.twinlog.core.waits.Stage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The files under monitoring/ and the manual name exactly the metrics that brokers have. */
class MonitoringFilesTest {
    private static final Path ROOT = Path.of("..");
    private static final Pattern RULE = Pattern.compile("pattern: '(.*)'\\s+name: (\\w+)");

    @Test
    void everyMetricIsExportedByOneRuleAndListedInTheManual() throws IOException {
        Map<String, String> rules = rules();
        String manual = Files.readString(ROOT.resolve("docs/monitoring.md"));
        List<Metric.Series> all = Stream.concat(
                        Stream.of(Metric.values()).map(metric -> metric.series("main", "some-tag")),
                        WaitSeries.of("main", Stage.ROUND_TRIP, new Histogram()).keySet().stream())
                .toList();
        assertThat(rules)
                .hasSameSizeAs(all.stream()
                        .map(series -> series.type() + series.name())
                        .distinct()
                        .toList());
        for (Metric.Series series : all) {
            String tags =
                    series.tags().entrySet().stream().map(tag -> ", " + tag).collect(Collectors.joining());
            String bean = Metric.DOMAIN + "<type=" + series.type() + ", name=" + series.name() + tags + "><>Value";
            List<String> names = rules.keySet().stream()
                    .filter(name -> bean.matches(rules.get(name)))
                    .toList();
            assertThat(names).as(bean).hasSize(1);
            assertThat(manual)
                    .contains("| `" + series.type() + "` | `" + series.name() + "` | `" + names.get(0) + "` |");
        }
    }

    @Test
    void alertsAndTheDashboardUseOnlyExportedNames() throws IOException {
        for (String file : List.of("alerts.yml", "grafana-dashboard.json")) {
            String text = Files.readString(ROOT.resolve("monitoring").resolve(file));
            List<String> used = Pattern.compile("twinlog_\\w+")
                    .matcher(text)
                    .results()
                    .map(match -> match.group())
                    .toList();
            Set<String> exported = new HashSet<>(rules().keySet());
            exported.addAll(names("../witness/src/main/java/io/twinlog/witness/WitnessMetrics.java", "# TYPE (\\w+)"));
            assertThat(used).as(file).isNotEmpty().isSubsetOf(exported);
        }
    }

    /** The cases themselves are run by promtool, in .ci/run. */
    @Test
    void everyAlertHasACaseInWhichItFires() throws IOException {
        assertThat(names("alerts-test.yml", "- alertname: (\\w+)\\s+eval_time: \\w+\\s+exp_alerts:"))
                .isNotEmpty()
                .isEqualTo(names("alerts.yml", "- alert: (\\w+)"));
    }

    private static Set<String> names(String file, String pattern) throws IOException {
        return Pattern.compile(pattern)
                .matcher(Files.readString(ROOT.resolve("monitoring").resolve(file)))
                .results()
                .map(match -> match.group(1))
                .collect(Collectors.toSet());
    }

    private static Map<String, String> rules() throws IOException {
        return RULE.matcher(Files.readString(ROOT.resolve("monitoring/jmx-exporter.yml")))
                .results()
                .collect(Collectors.toMap(rule -> rule.group(2), rule -> rule.group(1)));
    }
}
