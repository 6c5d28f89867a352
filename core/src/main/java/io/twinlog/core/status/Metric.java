package io.twinlog.core.status;

import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.report.TopicTraffic;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The metrics of a link, each an MBean {@code twinlog:type=TYPE,name=NAME,link=LINK}. An unknown value is NaN. */
public enum Metric {
    WRITER("Writer", status -> flag(status.writes())),
    STANDBY("Standby", status -> flag(!status.phase().writerSide())),
    GENERATION("Generation", LinkStatus::generation),
    PROMOTABLE("Promotable", status -> flag(status.promotable())),
    PAUSED("Paused", status -> flag(status.paused())),
    PARTITIONS("PartitionCount", LinkStatus::partitions),
    LOSS_MS("LossMs", status -> status.zeroLoss() ? Long.valueOf(0) : status.lossMs()),
    OFFSETS_AGE_MS("SafeOffsetsAgeMs", status -> status.figures().get("safe_offsets_age_ms")),
    LAG_RECORDS("LagRecords", LinkStatus::lagRecords),
    MAX_LAG_MS("MaxLagMs", Metric::maxLagMs),
    UNKNOWN_LAGS(
            "UnknownLagPartitionCount",
            status -> status.lags().stream()
                    .filter(lag -> lag.lagRecords() == null)
                    .count()),
    POINT_AGE_MS("RecoveryPointAgeMs", status -> status.figures().get("recovery_point_age_ms")),
    RECORDS_AT_RISK("RecordsAtRisk", status -> status.figures().get("records_at_risk")),
    UNPROTECTED_TOPICS("UnprotectedTopicCount", status -> status.figures().get("unprotected_topics")),
    BLOCKING_PROBLEMS(
            "BlockingProblemCount",
            status -> status.problems().stream().filter(Problem::blocking).count()),
    ZERO_LOSS("ZeroLoss", status -> flag(status.zeroLoss())),
    DEGRADED("Degraded", status -> flag(status.doubt() != null)),
    DEGRADED_MS("DegradedMs", status -> status.figures().get(DegradedTime.NOW)),
    DEGRADED_TOTAL_MS("DegradedTotalMs", status -> status.figures().get(DegradedTime.TOTAL)),
    DEGRADED_PERIODS("DegradedPeriodCount", status -> status.figures().get(DegradedTime.PERIODS)),
    HELD_RECORDS("HeldRecords", status -> status.figures().get(Metric.HELD_RECORDS_FIGURE)),
    HELD_MS("HeldMs", status -> status.figures().get(Metric.HELD_MS_FIGURE)),
    TOPIC_BYTES(
            "Topic",
            "BytesPerSecond",
            "topic",
            status -> new TopicSeries(status).traffic(TopicTraffic::bytesPerSecond)),
    TOPIC_RECORDS(
            "Topic",
            "RecordsPerSecond",
            "topic",
            status -> new TopicSeries(status).traffic(TopicTraffic::recordsPerSecond)),
    TOPIC_LAG_RECORDS(
            "Topic",
            "LagRecords",
            "topic",
            status -> new TopicSeries(status).lag(lag -> number(lag.lagRecords()), Double::sum)),
    TOPIC_MAX_LAG_MS(
            "Topic", "MaxLagMs", "topic", status -> new TopicSeries(status).lag(lag -> number(lag.lagMs()), Math::max)),
    SYNC_AGE_MS("Sync", "SuccessAgeMs", "kind", status -> bySync(status, sync -> number(sync.successAgeMs()))),
    SYNC_FAILING("Sync", "Failing", "kind", status -> bySync(status, sync -> flag(sync.lastError() != null))),
    SLOW_BROKER("Broker", "Slow", "broker", Metric::slowBrokers),
    PROBLEM(
            "Problem",
            "Present",
            "code",
            status -> status.problems().stream()
                    .map(Problem::code)
                    .distinct()
                    .collect(Collectors.toMap(code -> code, code -> 1.0)));

    public static final String DOMAIN = "twinlog";
    public static final String HELD_RECORDS_FIGURE = "held_records";
    public static final String HELD_MS_FIGURE = "held_ms";

    private final String type;
    private final String beanName;
    private final @Nullable String tag;

    /** By the value of the tag, if there is one. */
    private final Function<LinkStatus, Map<String, Double>> values;

    /** One gauge. The tags are in the order of the MBean's name. */
    public record Series(String type, String name, Map<String, String> tags) {}

    Metric(String beanName, Function<LinkStatus, @Nullable Number> value) {
        this("Link", beanName, null, status -> Map.of("", number(value.apply(status))));
    }

    Metric(String type, String beanName, @Nullable String tag, Function<LinkStatus, Map<String, Double>> values) {
        this.type = type;
        this.beanName = beanName;
        this.tag = tag;
        this.values = values;
    }

    public static Map<Series, Double> sample(LinkStatus status) {
        Map<Series, Double> samples = new LinkedHashMap<>();
        for (Metric metric : values()) {
            metric.values
                    .apply(status)
                    .forEach((tagValue, value) -> samples.put(metric.series(status.link(), tagValue), value));
        }
        return samples;
    }

    public Series series(String link, String tagValue) {
        Map<String, String> tags = new LinkedHashMap<>(Map.of("link", link));
        if (tag != null) {
            tags.put(tag, tagValue.replace(' ', '_'));
        }
        return new Series(type, beanName, tags);
    }

    private static @Nullable Long maxLagMs(LinkStatus status) {
        boolean known = status.lagRecords() != null && status.lags().stream().allMatch(lag -> lag.lagMs() != null);
        return known
                ? status.lags().stream()
                        .mapToLong(lag -> Objects.requireNonNull(lag.lagMs()))
                        .max()
                        .orElse(0)
                : null;
    }

    private static Map<String, Double> slowBrokers(LinkStatus status) {
        Map<String, Double> slow = new LinkedHashMap<>();
        Map.of(
                        "writer-",
                        status.byBroker().writers(),
                        "standby-",
                        status.byBroker().standbys())
                .forEach((side, rows) -> rows.forEach(row -> slow.put(side + row.broker(), flag(row.standsOut()))));
        return slow;
    }

    private static Map<String, Double> bySync(LinkStatus status, Function<SyncHealth, Double> value) {
        return status.syncs().stream().collect(Collectors.toMap(SyncHealth::kind, value, Math::max));
    }

    private static double flag(boolean value) {
        return value ? 1 : 0;
    }

    private static double number(@Nullable Number value) {
        return value == null ? Double.NaN : value.doubleValue();
    }
}
