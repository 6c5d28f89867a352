package io.twinlog.core.status;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.TopicTraffic;
import java.util.Comparator;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.DoubleBinaryOperator;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** A link's figures by topic, for a bounded number of topics. The rest count as one. */
final class TopicSeries {
    static final int MOST_TOPICS = 200;
    /** No topic can have this name. */
    static final String OTHERS = "%other";
    /** Less is the ordinary flight of records, which must not change the choice at every sample. */
    private static final long BEHIND_MS = 2000;

    private final LinkStatus status;
    private final Set<String> named;

    /** Those that are behind come first, and then the busiest. */
    TopicSeries(LinkStatus status) {
        this.status = status;
        Stream<String> behind = status.lags().stream()
                .filter(lag -> Objects.requireNonNullElse(lag.lagMs(), 0L) > BEHIND_MS)
                .map(PartitionLag::topic);
        Stream<String> busiest = status.traffic().stream()
                .sorted(Comparator.comparingDouble(TopicTraffic::bytesPerSecond).reversed())
                .map(TopicTraffic::topic);
        named = Stream.of(behind, busiest, status.lags().stream().map(PartitionLag::topic))
                .flatMap(topics -> topics)
                .distinct()
                .limit(MOST_TOPICS)
                .collect(Collectors.toSet());
    }

    Map<String, Double> traffic(ToDoubleFunction<TopicTraffic> rate) {
        return status.traffic().stream()
                .collect(Collectors.toMap(each -> label(each.topic()), rate::applyAsDouble, Double::sum));
    }

    /** One unknown partition makes its topic's figure unknown. */
    Map<String, Double> lag(ToDoubleFunction<PartitionLag> figure, DoubleBinaryOperator together) {
        return status.lags().stream()
                .collect(Collectors.toMap(lag -> label(lag.topic()), figure::applyAsDouble, together::applyAsDouble));
    }

    private String label(String topic) {
        return named.contains(topic) ? topic : OTHERS;
    }
}
