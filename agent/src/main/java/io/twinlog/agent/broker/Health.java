package io.twinlog.agent.broker;

import io.twinlog.agent.call.Access;
import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.waits.BrokerWaits;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.BiConsumer;

/** Gathers what this broker's components know of a link, for status, check and metrics. */
public final class Health {
    private final List<BiConsumer<Link, Report>> sources = new CopyOnWriteArrayList<>();

    /** To each broker. */
    public record ReportHealth(String link) implements Call<Report> {}

    /**
     * One broker's findings, which each source adds to.
     *
     * @param figures over brokers, the highest counts if the name ends in _ms, and otherwise the sum
     */
    public record Report(
            List<PartitionLag> lags,
            Map<String, Long> figures,
            List<SyncHealth> syncs,
            List<Problem> problems,
            List<TopicTraffic> traffic,
            List<BrokerWaits> waits) {
        public Report {
            traffic = Objects.requireNonNullElse(traffic, List.of());
            waits = Objects.requireNonNullElse(waits, List.of());
        }
    }

    Health(Broker broker) {
        broker.calls()
                .serve(
                        ReportHealth.class,
                        Access.NODE,
                        (call, caller) -> report(broker.view().chosen(call.link())));
    }

    public void register(BiConsumer<Link, Report> source) {
        sources.add(source);
    }

    public Report report(Link link) {
        Report report = new Report(
                new ArrayList<>(),
                new TreeMap<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>(),
                new ArrayList<>());
        sources.forEach(source -> source.accept(link, report));
        return report;
    }
}
