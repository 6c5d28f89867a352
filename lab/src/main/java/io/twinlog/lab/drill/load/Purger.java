package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;

/**
 * Does what Kafka Streams does to a repartition topic: reads it, commits the offsets in a transaction, and deletes the
 * records below them. It notes whenever the log starts beyond its committed offset.
 */
final class Purger extends Worker {
    static final int PARTITIONS = 6;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final long PAUSE_MS = 200;

    /** Shorter than any failover, since no broker can tell that a late deletion rests on a commit that was lost. */
    private static final int DELETE_TIMEOUT_MS = 1000;

    private final Set<TopicPartition> partitions;

    Purger(Stage stage) {
        super(stage, new Client(Role.PURGER, 0));
        partitions = IntStream.range(0, PARTITIONS)
                .mapToObj(index -> new TopicPartition(stage.layout.purgedTopic(), index))
                .collect(Collectors.toSet());
    }

    @Override
    void work() throws InterruptedException {
        String name = stage.layout.kafkaName(client);
        var source = stage.producer(new Client(Role.PURGER, 1), Map.of());
        try (Admin admin = Admin.create(stage.settings(new Client(Role.PURGER, 2)));
                var consumer = stage.consumer(new Client(Role.PURGER, 3), Map.of("group.id", name))) {
            consumer.assign(partitions);
            while (stage.producing) {
                var transactor = stage.producer(client, Map.of("transactional.id", name));
                try {
                    transactor.initTransactions();
                    while (stage.producing) {
                        partitions.forEach(
                                to -> source.send(new ProducerRecord<>(to.topic(), to.partition(), null, new byte[1])));
                        delete(admin, consume(consumer, transactor));
                        TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
                    }
                } catch (InterruptException e) {
                    throw e;
                } catch (KafkaException e) {
                    // Other clients show how transactions end. This one starts anew, as a Streams task does.
                    TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
                } finally {
                    transactor.close(Duration.ZERO);
                }
            }
        } finally {
            source.close(Duration.ZERO);
        }
    }

    /** Gives the offsets that it has committed. */
    private Map<TopicPartition, OffsetAndMetadata> consume(
            KafkaConsumer<byte[], byte[]> consumer, Producer<byte[], byte[]> transactor) {
        // In this order, a failover between the two can only lower the start.
        var committed = consumer.committed(partitions);
        consumer.beginningOffsets(partitions).forEach((partition, start) -> {
            OffsetAndMetadata stored = committed.get(partition);
            long offset = stored == null ? 0 : stored.offset();
            if (offset < start) {
                stage.events.accept(new Event.OutOfRange(Event.NO_PARTITION, client, offset, start, Clock.nowUs()));
            }
            consumer.seek(partition, Math.max(offset, start));
        });
        var next = consumer.poll(POLL).nextOffsets();
        if (!next.isEmpty()) {
            transactor.beginTransaction();
            transactor.sendOffsetsToTransaction(next, consumer.groupMetadata());
            transactor.commitTransaction();
        }
        return next;
    }

    private void delete(Admin admin, Map<TopicPartition, OffsetAndMetadata> committed) throws InterruptedException {
        Map<TopicPartition, RecordsToDelete> before = new HashMap<>();
        committed.forEach((partition, offset) -> before.put(partition, RecordsToDelete.beforeOffset(offset.offset())));
        try {
            admin.deleteRecords(before, new DeleteRecordsOptions().timeoutMs(DELETE_TIMEOUT_MS))
                    .all()
                    .get();
            ready |= !before.isEmpty();
        } catch (ExecutionException e) {
            // The next deletion covers these records too.
            TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
        }
    }
}
