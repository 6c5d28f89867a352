package io.twinlog.system.clients;

import java.util.List;
import java.util.Map;
import org.apache.kafka.common.metrics.KafkaMetric;
import org.apache.kafka.common.metrics.MetricsReporter;
import org.apache.kafka.server.telemetry.ClientTelemetryExporter;
import org.apache.kafka.server.telemetry.ClientTelemetryExporterProvider;

/** An operator's telemetry plug-in, which names each client whose metrics it gets in the node's log. */
public final class PrintingExporter implements MetricsReporter, ClientTelemetryExporterProvider {
    static final String EXPORTED = "Exported the metrics of ";

    @Override
    public ClientTelemetryExporter clientTelemetryExporter() {
        return (context, payload) -> System.out.println(
                EXPORTED + context.authorizableRequestContext().clientId());
    }

    @Override
    public void init(List<KafkaMetric> metrics) {}

    @Override
    public void metricChange(KafkaMetric metric) {}

    @Override
    public void metricRemoval(KafkaMetric metric) {}

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
