package io.twinlog.agent.status;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Health;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import io.twinlog.core.status.ClientSoftware;

/** Names the old client libraries that are connected to a following listener. Kafka counts connections by library. */
final class OldClients {
    private OldClients() {}

    static void report(Broker broker, Link link, Health.Report report) {
        broker.server().metrics().metrics().forEach((name, metric) -> {
            if (!name.name().equals("connections")) {
                return;
            }
            ClientSoftware software = Clients.software(name);
            if (software.isOld()
                    && link.spec().followingListeners().stream()
                            .anyMatch(listener ->
                                    listener.equalsIgnoreCase(name.tags().get("listener")))
                    && metric.metricValue() instanceof Number count
                    && count.intValue() > 0) {
                report.problems()
                        .add(new Problem(
                                "old-clients",
                                false,
                                "Clients on " + software.name() + " " + software.version()
                                        + " may be left behind when every broker that they know of dies.",
                                "Upgrade them, or on Java 3.8 and 3.9 set metadata.recovery.strategy=rebootstrap."));
            }
        });
    }
}
