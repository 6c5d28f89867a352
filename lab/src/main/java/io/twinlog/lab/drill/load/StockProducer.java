package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import java.util.Arrays;
import java.util.Map;

/** An idempotent stock producer that carries its share of the rate. */
final class StockProducer extends Worker {
    private final Traffic traffic;

    StockProducer(Stage stage, Client client) {
        super(stage, client);
        traffic = new Traffic(stage, client);
    }

    @Override
    void work() throws InterruptedException {
        var producer = stage.producer(client, Map.of("compression.type", Traffic.codec(client)));
        try {
            awaitMetadata(producer, Arrays.stream(traffic.topics()));
            traffic.begin();
            ready = true;
            while (stage.producing) {
                Clock.sleepUntil(traffic.dueUs());
                int key = traffic.nextKey();
                send(producer, new Draft(traffic.partitionOf(key), key, traffic.nextSize(), 0, 0, traffic.dueUs()));
                traffic.advance();
            }
        } finally {
            producer.close(CLOSE_LIMIT);
        }
    }
}
