package io.twinlog.agent.status;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.core.call.Loop;
import io.twinlog.core.status.Metric;
import io.twinlog.core.status.WaitSeries;
import io.twinlog.core.waits.Histogram;
import io.twinlog.core.waits.LinkWaits;
import io.twinlog.core.waits.Stage;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;

/** Publishes this broker's histograms of waits, to status and as gauges, and times the broker's own pauses. */
public final class WaitMetrics implements Component {
    /** On average. A steady beat could keep step with the pauses, and miss them all. */
    private static final long LOOK_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    private record Key(String link, Stage stage) {}

    private final Broker broker;
    private final Loop loop;
    private final TcpCounters tcp = new TcpCounters();
    private final Map<Key, Set<Metric.Series>> published = new HashMap<>();

    public WaitMetrics(Broker broker, Loop loop) {
        this.broker = broker;
        this.loop = loop;
        broker.health()
                .register((link, report) ->
                        report.waits().add(broker.waits().of(link.name()).recent(broker.brokerId(), tcp.recent())));
    }

    @Override
    public void start() {
        broker.threads().repeat("waits", Histogram.SLICE, this::endSlice);
        awaitPause();
    }

    private void awaitPause() {
        Map<String, LinkWaits> links = broker.waits().byLink();
        long gapNanos = links.isEmpty()
                ? Histogram.SLICE.toNanos()
                : ThreadLocalRandom.current().nextLong(2 * LOOK_NANOS);
        long dueNanos = loop.nanos() + gapNanos;
        loop.schedule(Duration.ofNanos(gapNanos), () -> {
            long lateNanos = Math.max(0, loop.nanos() - dueNanos);
            // Also for the looks that fell within the pause.
            for (long left = lateNanos; left >= 0; left -= LOOK_NANOS) {
                for (LinkWaits waits : links.values()) {
                    waits.record(Stage.PAUSE, left);
                }
            }
            awaitPause();
        });
    }

    private void endSlice() {
        Map<String, LinkWaits> links = broker.waits().byLink();
        links.keySet().removeIf(name -> broker.view().link(name) == null);
        published.entrySet().removeIf(each -> !links.containsKey(each.getKey().link()) && withdraw(each.getValue()));
        links.forEach((link, waits) -> {
            waits.endSlice();
            for (Stage stage : Stage.values()) {
                if (waits.of(stage).countUpTo(Long.MAX_VALUE) > 0) {
                    published.computeIfAbsent(new Key(link, stage), key -> publish(key, waits.of(stage)));
                }
            }
        });
        if (!links.isEmpty()) {
            tcp.endSlice();
        }
    }

    private static Set<Metric.Series> publish(Key key, Histogram histogram) {
        var gauges = WaitSeries.of(key.link(), key.stage(), histogram);
        gauges.forEach((series, value) ->
                LinkMetrics.group(series).newGauge(series.name(), value::getAsDouble, series.tags()));
        return gauges.keySet();
    }

    private static boolean withdraw(Set<Metric.Series> all) {
        all.forEach(series -> LinkMetrics.group(series).removeMetric(series.name(), series.tags()));
        return true;
    }
}
