package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.plan.Site;
import io.twinlog.lab.drill.record.Clock;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Keeps writing to one cluster whatever its role, never retrying, to find out when it accepts. */
final class DirectProducer extends Worker {
    private static final long PERIOD_MS = 100;
    private static final Map<String, Object> SETTINGS = Map.of(
            "enable.idempotence",
            false,
            "retries",
            0,
            "linger.ms",
            0,
            "max.block.ms",
            200,
            "request.timeout.ms",
            2_000,
            "delivery.timeout.ms",
            2_500,
            "reconnect.backoff.max.ms",
            200,
            "batch.size",
            2_048);

    DirectProducer(Stage stage, Site site) {
        super(stage, Role.DIRECT_PRODUCER.at(site));
    }

    @Override
    void work() throws InterruptedException {
        Map<String, Object> settings = new HashMap<>(SETTINGS);
        settings.put("acks", stage.layout.profile().checksLossless() ? "1" : "all");
        try (var producer = stage.producer(client, settings)) {
            ready = true;
            while (stage.producing) {
                stage.layout
                        .partitionsOf(Layout.DIRECT_TOPIC)
                        .forEach(partition -> send(producer, Draft.small(partition, Clock.nowUs())));
                TimeUnit.MILLISECONDS.sleep(PERIOD_MS);
            }
        }
    }
}
