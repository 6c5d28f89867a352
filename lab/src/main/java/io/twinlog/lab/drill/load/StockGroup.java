package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A group of one stock, read-committed consumer. */
final class StockGroup extends Worker {
    private static final long COMMIT_US = Clock.SECOND_US / 2;
    private static final long RESUME_US = 10 * Clock.SECOND_US;

    private final Map<TopicPartition, Long> committed = new HashMap<>();
    private int unanswered;

    StockGroup(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() {
        Layout layout = stage.layout;
        boolean resumes = client.groupStyle() == Client.GroupStyle.RESUMING;
        String protocol = client.groupStyle() == Client.GroupStyle.CONSUMER_PROTOCOL ? "consumer" : "classic";
        try (var consumer = stage.consumer(
                client,
                Map.of(
                        "group.id",
                        layout.kafkaName(client),
                        "group.protocol",
                        protocol,
                        "isolation.level",
                        "read_committed"))) {
            List<TopicPartition> partitions =
                    layout.partitionsOf(client).mapToObj(layout::name).toList();
            if (resumes) {
                consumer.assign(partitions);
            } else {
                consumer.subscribe(partitions.stream()
                        .map(TopicPartition::topic)
                        .distinct()
                        .toList());
            }
            unanswered = 0;
            long commitUs = 0;
            long resumeUs = Clock.nowUs() + stage.random(client).nextLong(RESUME_US);
            Drain drain = new Drain(layout, consumer, stage.finalEnds);
            while (!drain.over()) {
                drain.poll().forEach(record -> stage.events.accept(stage.read(client, record)));
                ready |= !consumer.assignment().isEmpty();
                long nowUs = Clock.nowUs();
                boolean resumeDue = resumes && nowUs >= resumeUs && stage.producing;
                if (nowUs >= commitUs && !resumeDue) {
                    unanswered++;
                    consumer.commitAsync((offsets, error) -> noteCommit(offsets, error, nowUs));
                    commitUs = nowUs + COMMIT_US;
                }
                // Asking for the offsets while a commit is under way could rightly give the older ones.
                if (resumeDue && unanswered == 0) {
                    consumer.unsubscribe();
                    consumer.assign(partitions);
                    resumeUs = nowUs + RESUME_US;
                }
            }
        }
    }

    private void noteCommit(
            @Nullable Map<TopicPartition, OffsetAndMetadata> offsets, @Nullable Exception error, long sentUs) {
        unanswered--;
        if (offsets == null) {
            return;
        }
        if (error != null) {
            offsets.forEach((partition, offset) -> stage.events.accept(
                    new Unanswered(stage.layout.number(partition), client, offset.offset(), Clock.nowUs())));
            return;
        }
        offsets.forEach((partition, offset) -> {
            if (!Objects.equals(committed.put(partition, offset.offset()), offset.offset())) {
                stage.events.accept(
                        new Committed(stage.layout.number(partition), client, offset.offset(), sentUs, Clock.nowUs()));
            }
        });
    }
}
