package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.Arrays;
import java.util.Base64;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicPartition;

/** An idempotent librdkafka producer, which writes to the plain topics' partitions in turn. */
final class LibrdkafkaProducer extends Worker {
    private static final long PAUSE_MS = 10;

    private int sent;

    LibrdkafkaProducer(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() throws InterruptedException {
        int[] partitions = Arrays.stream(stage.layout.plainTopics())
                .flatMap(stage.layout::partitionsOf)
                .toArray();
        try (Librdkafka producer = new Librdkafka(stage, client, "producer", this::answered)) {
            while (stage.producing && producer.isRunning()) {
                long id = client.id(++sent);
                int partition = partitions[sent % partitions.length];
                TopicPartition to = stage.layout.name(partition);
                String value = Base64.getEncoder().encodeToString(Payload.of(id, 0, 0, SMALL_BYTES));
                producer.tell(to.topic(), to.partition(), value, partition, id, Clock.nowUs());
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
            producer.finish();
        }
    }

    private void answered(String[] words) {
        long[] numbers = Arrays.stream(words).mapToLong(Long::parseLong).toArray();
        long offset = numbers[0];
        boolean acknowledged = numbers[1] == 1;
        stage.events.accept(new Sent(
                (int) numbers[2], numbers[3], 0, SMALL_BYTES, acknowledged, offset, numbers[4], Clock.nowUs()));
        ready |= acknowledged;
    }
}
