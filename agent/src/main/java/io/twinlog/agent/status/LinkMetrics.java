package io.twinlog.agent.status;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.Futures;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkStatus;
import io.twinlog.core.status.Metric;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.apache.kafka.server.metrics.KafkaMetricsGroup;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Publishes each link's status as gauges in Kafka's own registry. Only the driver has them, so a cluster has one set. */
final class LinkMetrics {
    private static final Logger LOG = LoggerFactory.getLogger(LinkMetrics.class);

    private final Broker broker;
    private final Function<Link, CompletableFuture<LinkStatus>> status;
    private volatile Map<Metric.Series, Double> samples = Map.of();

    LinkMetrics(Broker broker, Function<Link, CompletableFuture<LinkStatus>> status) {
        this.broker = broker;
        this.status = status;
    }

    /** A link whose status cannot be had loses its gauges: an old value would pass for a present one. */
    void refresh() {
        Map<Metric.Series, Double> fresh = new HashMap<>();
        for (Link link : broker.isDriver() ? broker.links() : List.<Link>of()) {
            try {
                fresh.putAll(Metric.sample(Futures.await(status.apply(link))));
            } catch (RuntimeException e) {
                LOG.info("No metrics this time: link={} cause={}", link.name(), Futures.message(e));
            }
        }
        Map<Metric.Series, Double> old = samples;
        samples = fresh;
        old.keySet().stream()
                .filter(series -> !fresh.containsKey(series))
                .forEach(series -> group(series).removeMetric(series.name(), series.tags()));
        fresh.keySet().stream()
                .filter(series -> !old.containsKey(series))
                .forEach(series -> group(series)
                        .newGauge(series.name(), () -> samples.getOrDefault(series, Double.NaN), series.tags()));
    }

    static KafkaMetricsGroup group(Metric.Series series) {
        return new KafkaMetricsGroup(Metric.DOMAIN, series.type());
    }
}
