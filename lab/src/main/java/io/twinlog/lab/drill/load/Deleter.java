package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Deletable;
import io.twinlog.lab.drill.record.Event.Started;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.DeleteRecordsOptions;
import org.apache.kafka.clients.admin.ListOffsetsOptions;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Writes to the short-lived partitions, deletes records of the trimmed ones, and notes where the writer says that each starts. */
final class Deleter extends Worker {
    private static final long PAUSE_MS = 200;
    private static final int TIMEOUT_MS = 1_000;

    /** More than a writer that is cut off still takes, so that the deletions which a failover undoes lie below its cut. */
    private static final int KEPT = 25;

    private final List<TopicPartition> partitions;
    private final Map<TopicPartition, Long> deletedBelow = new HashMap<>();

    /** Those whose deletion a failover undid. Another would hide whether those records then stay. */
    private final Set<TopicPartition> spared = new HashSet<>();

    Deleter(Stage stage, Client client) {
        super(stage, client);
        partitions = stage.layout.shortLived();
    }

    @Override
    void work() throws InterruptedException {
        var producer = stage.producer(client, Map.of());
        Admin admin = Admin.create(stage.settings(new Client(client.role(), 1)));
        try {
            while (stage.producing) {
                partitions.forEach(partition -> write(producer, partition));
                Map<TopicPartition, Long> starts = noteStarts(admin);
                delete(admin, starts, offsets(admin, OffsetSpec.latest()));
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
            noteStarts(admin);
        } finally {
            admin.close(Duration.ZERO);
            producer.close(CLOSE_LIMIT);
        }
    }

    private void write(Producer<byte[], byte[]> producer, TopicPartition to) {
        long dueUs = Clock.nowUs() + Layout.EXPIRING_MS * 1_000L;
        producer.send(new ProducerRecord<>(to.topic(), to.partition(), null, new byte[1]), (stored, error) -> {
            if (error == null && to.topic().equals(stage.layout.expiringTopic())) {
                stage.events.accept(new Deletable(partitions.indexOf(to), stored.offset() + 1, true, dueUs));
            }
        });
    }

    private Map<TopicPartition, Long> noteStarts(Admin admin) {
        long sentUs = Clock.nowUs();
        Map<TopicPartition, Long> starts = offsets(admin, OffsetSpec.earliest());
        starts.forEach((partition, start) -> {
            stage.events.accept(new Started(partitions.indexOf(partition), start, sentUs, Clock.nowUs()));
            if (start < deletedBelow.getOrDefault(partition, 0L) && partition.partition() % 3 != 0) {
                spared.add(partition);
            }
        });
        return starts;
    }

    private Map<TopicPartition, Long> offsets(Admin admin, OffsetSpec which) {
        var answers = admin.listOffsets(
                partitions.stream().collect(Collectors.toMap(partition -> partition, partition -> which)),
                new ListOffsetsOptions().timeoutMs(TIMEOUT_MS));
        Map<TopicPartition, Long> offsets = new HashMap<>();
        partitions.forEach(partition -> Topics.answer(answers.partitionResult(partition))
                .ifPresent(answer -> offsets.put(partition, answer.offset())));
        return offsets;
    }

    /** Empties every other partition, and leaves the rest their latest records. */
    private void delete(Admin admin, Map<TopicPartition, Long> starts, Map<TopicPartition, Long> ends) {
        Map<TopicPartition, RecordsToDelete> orders = new HashMap<>();
        ends.forEach((partition, end) -> {
            Long start = starts.get(partition);
            if (start != null && partition.topic().equals(stage.layout.trimmedTopic()) && !spared.contains(partition)) {
                orders.put(
                        partition,
                        RecordsToDelete.beforeOffset(
                                partition.partition() % 2 == 0 ? end : Math.max(start, end - KEPT)));
            }
        });
        long sentUs = Clock.nowUs();
        var answers = admin.deleteRecords(orders, new DeleteRecordsOptions().timeoutMs(TIMEOUT_MS))
                .lowWatermarks();
        orders.forEach((partition, order) -> {
            boolean answered = Topics.answer(Objects.requireNonNull(answers.get(partition)))
                    .isPresent();
            stage.events.accept(new Deletable(partitions.indexOf(partition), order.beforeOffset(), answered, sentUs));
            if (answered) {
                deletedBelow.put(partition, order.beforeOffset());
                ready = true;
            }
        });
    }
}
