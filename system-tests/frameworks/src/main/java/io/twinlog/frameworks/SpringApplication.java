package io.twinlog.frameworks;

import java.util.Map;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.springframework.kafka.core.DefaultKafkaConsumerFactory;
import org.springframework.kafka.core.DefaultKafkaProducerFactory;
import org.springframework.kafka.core.KafkaTemplate;
import org.springframework.kafka.listener.BatchMessageListener;
import org.springframework.kafka.listener.ContainerProperties;
import org.springframework.kafka.listener.KafkaMessageListenerContainer;
import org.springframework.kafka.transaction.KafkaTransactionManager;

/** A transactional listener container that copies its input, with Spring's default error handling. */
final class SpringApplication {
    private static final long PAUSE_MS = 200;

    private SpringApplication() {}

    static void run(Job job) throws InterruptedException {
        var producers = new DefaultKafkaProducerFactory<>(
                Map.of("bootstrap.servers", job.bootstrapServers()), new StringSerializer(), new StringSerializer());
        producers.setTransactionIdPrefix(job.name() + "-");
        var template = new KafkaTemplate<>(producers);
        var consumers = new DefaultKafkaConsumerFactory<>(
                Map.of(
                        "bootstrap.servers",
                        job.bootstrapServers(),
                        "group.id",
                        job.name(),
                        "isolation.level",
                        "read_committed",
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        var properties = new ContainerProperties(job.input());
        properties.setKafkaAwareTransactionManager(new KafkaTransactionManager<>(producers));
        BatchMessageListener<String, String> copy =
                inputs -> inputs.forEach(input -> template.send(job.name(), input.partition(), "", input.value()));
        properties.setMessageListener(copy);
        var container = new KafkaMessageListenerContainer<>(consumers, properties);
        container.start();
        while (container.isRunning()) {
            Thread.sleep(PAUSE_MS);
        }
        Job.say("failed", "the container has stopped");
    }
}
