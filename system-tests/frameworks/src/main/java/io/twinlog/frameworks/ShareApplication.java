package io.twinlog.frameworks;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A share consumer, which prints {@code read} with each record's topic, partition, offset and value. */
final class ShareApplication {
    private ShareApplication() {}

    static void run(Job job) {
        Map<String, Object> settings = Map.of("bootstrap.servers", job.bootstrapServers(), "group.id", job.name());
        try (var consumer = new KafkaShareConsumer<>(settings, new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(job.input()));
            while (true) {
                consumer.poll(Duration.ofSeconds(1))
                        .forEach(one -> Job.say("read", one.topic(), one.partition(), one.offset(), one.value()));
            }
        }
    }
}
