package io.twinlog.core.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.waits.ByBroker;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetricTest {
    @Test
    void manyTopicsGiveABoundedNumberOfSeriesThatAddUpAndNameAnIdleTopicThatIsBehind() {
        List<TopicTraffic> traffic = IntStream.range(0, 1000)
                .mapToObj(i -> new TopicTraffic("t" + i, i, 1))
                .toList();
        List<PartitionLag> lags = new ArrayList<>(
                List.of(new PartitionLag("t0", 1, 7L, 60_000L), new PartitionLag("t999", 1, null, null)));
        traffic.forEach(each -> lags.add(new PartitionLag(each.topic(), 0, 1L, 50L)));

        Map<Metric.Series, Double> samples = Metric.sample(new LinkStatus(
                "main",
                "west",
                "east",
                "standby",
                Phase.FOLLOWING,
                1,
                true,
                false,
                "writer",
                null,
                false,
                null,
                null,
                1000,
                lags.size(),
                lags,
                Map.of(),
                List.of(),
                List.of(),
                Map.of(),
                "zero-loss",
                null,
                traffic,
                ByBroker.NONE));

        assertThat(samples.keySet().stream().filter(series -> series.type().equals("Topic")))
                .hasSize(4 * (TopicSeries.MOST_TOPICS + 1));
        assertThat(samples)
                .containsEntry(Metric.TOPIC_LAG_RECORDS.series("main", "t0"), 8.0)
                .containsEntry(Metric.TOPIC_MAX_LAG_MS.series("main", "t0"), 60_000.0)
                .containsEntry(Metric.TOPIC_LAG_RECORDS.series("main", "t999"), Double.NaN)
                .containsEntry(Metric.TOPIC_BYTES.series("main", "t999"), 999.0)
                .containsEntry(Metric.TOPIC_RECORDS.series("main", TopicSeries.OTHERS), 800.0)
                .doesNotContainKey(Metric.TOPIC_BYTES.series("main", "t1"));
    }
}
