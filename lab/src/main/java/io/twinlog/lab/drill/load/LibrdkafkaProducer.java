package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;

/** An idempotent librdkafka producer. It writes to few partitions, so that each has several batches under way. */
final class LibrdkafkaProducer extends Worker {
    private static final long PAUSE_MS = 4;
    private static final int PARTITIONS = 2;

    private int sent;

    LibrdkafkaProducer(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() throws InterruptedException {
        int[] partitions = Arrays.stream(stage.layout.plainTopics())
                .flatMap(stage.layout::partitionsOf)
                .toArray();
        int first = stage.random(client).nextInt(partitions.length);
        try (Librdkafka producer = new Librdkafka(stage, client, "producer", this::answered)) {
            while (stage.producing && producer.isRunning()) {
                sent++;
                producer.send(partitions[(first + sent % PARTITIONS) % partitions.length], client.id(sent), 0);
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
            producer.finish();
        }
    }

    private void answered(String[] words) {
        Sent answer = Librdkafka.sent(words);
        stage.events.accept(answer);
        ready |= answer.acknowledged();
    }
}
