package io.twinlog.groups;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.ProducerFencedException;

/** Copies a topic to another in transactions, with its offsets. After an abort it goes back to the committed ones. */
final class Pipeline extends Application {
    private final Clients clients;
    private final String protocol;
    private final String input;
    private final String output;

    Pipeline(Clients clients, String protocol, String input, String output) {
        this.clients = clients;
        this.protocol = protocol;
        this.input = input;
        this.output = output;
        start();
    }

    @Override
    void work() {
        try (KafkaConsumer<String, String> consumer = clients.consumer("group.id", output, "group.protocol", protocol);
                KafkaProducer<String, String> producer = clients.producer("transactional.id", output)) {
            producer.initTransactions();
            consumer.subscribe(List.of(input));
            while (!isClosing()) {
                var records = consumer.poll(Duration.ofMillis(50));
                if (records.isEmpty()) {
                    continue;
                }
                try {
                    producer.beginTransaction();
                    records.forEach(
                            record -> producer.send(new ProducerRecord<>(output, record.key(), record.value())));
                    producer.sendOffsetsToTransaction(records.nextOffsets(), consumer.groupMetadata());
                    producer.commitTransaction();
                } catch (ProducerFencedException | org.apache.kafka.common.errors.TimeoutException fatal) {
                    throw fatal;
                } catch (KafkaException abortable) {
                    producer.abortTransaction();
                    rewind(consumer);
                }
            }
        }
    }

    private static void rewind(KafkaConsumer<String, String> consumer) {
        var committed = consumer.committed(consumer.assignment());
        for (TopicPartition partition : consumer.assignment()) {
            var offset = committed.get(partition);
            consumer.seek(partition, offset == null ? 0 : offset.offset());
        }
    }
}
