package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Event.Made;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;

/** One member of a read-process-write group: each input gives one result, in the same transaction as its offset. */
final class Pipeline extends TransactionalWorker {
    static final int MEMBERS = 2;
    private static final long PAUSE_MS = 50;

    Pipeline(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() throws InterruptedException {
        Layout layout = stage.layout;
        var producer = connect();
        Client reader = new Client(Role.PIPELINE, MEMBERS + client.index());
        try (var consumer = stage.consumer(
                reader,
                Map.of(
                        "group.id",
                        layout.profile().prefix() + "-pipeline",
                        "isolation.level",
                        "read_committed",
                        "max.poll.records",
                        5_000))) {
            Drain drain = new Drain(layout, consumer, stage.inputEnds);
            Supplier<ConsumerRecords<byte[], byte[]>> poll = subscribe(consumer, drain);
            while (!drain.over()) {
                var inputs = poll.get();
                ready |= !consumer.assignment().isEmpty();
                if (!inputs.isEmpty()
                        && !transact(producer, true, transaction -> process(producer, consumer, inputs, transaction))) {
                    retryTimeouts(() -> rewind(consumer));
                }
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
        } finally {
            producer.close(CLOSE_LIMIT);
        }
    }

    private Supplier<ConsumerRecords<byte[], byte[]>> subscribe(KafkaConsumer<byte[], byte[]> consumer, Drain drain) {
        List<String> topics = List.of(stage.layout.topicName(Layout.INPUT_TOPIC));
        if (!stage.layout.profile().tiered()) {
            consumer.subscribe(topics);
            return drain::poll;
        }
        Gathering gathering = new Gathering(consumer, drain::poll, () -> retryTimeouts(() -> rewind(consumer)));
        consumer.subscribe(topics, gathering);
        return gathering::poll;
    }

    private void process(
            Producer<byte[], byte[]> producer,
            KafkaConsumer<byte[], byte[]> consumer,
            ConsumerRecords<byte[], byte[]> inputs,
            long transaction) {
        for (var input : inputs) {
            int partition = Layout.OUTPUT_TOPIC * stage.layout.width() + input.partition();
            long source = stage.read(client, input).id();
            stage.events.accept(new Made(partition, transaction, source));
            add(producer, partition, transaction, source);
        }
        retryTimeouts(() -> producer.sendOffsetsToTransaction(inputs.nextOffsets(), consumer.groupMetadata()));
    }

    private static void rewind(KafkaConsumer<byte[], byte[]> consumer) {
        var committed = consumer.committed(consumer.assignment());
        for (TopicPartition partition : consumer.assignment()) {
            OffsetAndMetadata offset = committed.get(partition);
            if (offset == null) {
                consumer.seekToBeginning(List.of(partition));
            } else {
                consumer.seek(partition, offset);
            }
        }
    }
}
