package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.NoOffsetForPartitionException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.OffsetCommitCallback;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/** A group of one stock, read-committed consumer. */
final class StockGroup extends Worker {
    private static final long COMMIT_US = Clock.SECOND_US / 2;
    private static final long RESUME_US = 10 * Clock.SECOND_US;
    private static final long PAUSE_US = 7 * Clock.SECOND_US;

    private final Map<TopicPartition, Long> committed = new HashMap<>();
    private final Map<TopicPartition, OffsetAndMetadata> processed = new HashMap<>();
    private int unanswered;

    StockGroup(Stage stage, Client client) {
        super(stage, client);
    }

    @Override
    void work() {
        Layout layout = stage.layout;
        boolean resumes = client.groupStyle() == Client.GroupStyle.RESUMING;
        String protocol = client.groupStyle() == Client.GroupStyle.CONSUMER_PROTOCOL ? "consumer" : "classic";
        Map<String, Object> settings = new HashMap<>(Map.of(
                "group.id", layout.kafkaName(client), "group.protocol", protocol, "isolation.level", "read_committed"));
        if (client.habit() == Client.Habit.STATIC_ID) {
            settings.put("group.instance.id", layout.kafkaName(client));
        }
        if (client.habit() == Client.Habit.COMMITS_WITHOUT_EPOCHS) {
            // After an unclean election such a commit can lie outside the log, and the checker must hear of that.
            settings.put("auto.offset.reset", "none");
        }
        boolean latest = client.role() == Client.Role.LATEST_GROUP;
        if (latest) {
            settings.put("auto.offset.reset", "latest");
        }
        try (var consumer = stage.consumer(client, settings)) {
            List<TopicPartition> partitions =
                    layout.partitionsOf(client).mapToObj(layout::name).toList();
            if (resumes) {
                consumer.assign(partitions);
            } else {
                consumer.subscribe(
                        partitions.stream()
                                .map(TopicPartition::topic)
                                .distinct()
                                .toList(),
                        new ForgetOnRevocation());
            }
            unanswered = 0;
            long commitUs = 0;
            long resumeUs = Clock.nowUs() + stage.random(client).nextLong(RESUME_US);
            Drain drain = new Drain(layout, consumer, stage.finalEnds);
            while (!drain.over()) {
                for (var record : poll(drain, consumer)) {
                    stage.events.accept(stage.read(client, record));
                    if (!latest || record.partition() % 2 == 0) {
                        processed.put(
                                new TopicPartition(record.topic(), record.partition()),
                                new OffsetAndMetadata(
                                        record.offset() + 1, latest ? record.leaderEpoch() : Optional.empty(), ""));
                    }
                }
                if (client.habit() == Client.Habit.PAUSES) {
                    pauseAnother(consumer);
                }
                ready |= !consumer.assignment().isEmpty();
                long nowUs = Clock.nowUs();
                boolean resumeDue = resumes && nowUs >= resumeUs && stage.producing;
                if (nowUs >= commitUs && !resumeDue) {
                    unanswered++;
                    OffsetCommitCallback note = (offsets, error) -> noteCommit(offsets, error, nowUs);
                    if (latest || client.habit() == Client.Habit.COMMITS_WITHOUT_EPOCHS) {
                        // On the consumer protocol, a failed commit's callback is not given its offsets.
                        Map<TopicPartition, OffsetAndMetadata> sent = Map.copyOf(processed);
                        consumer.commitAsync(sent, (offsets, error) -> note.onComplete(sent, error));
                        processed.clear();
                    } else {
                        consumer.commitAsync(note);
                    }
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

    private ConsumerRecords<byte[], byte[]> poll(Drain drain, KafkaConsumer<byte[], byte[]> consumer) {
        try {
            return drain.poll();
        } catch (NoOffsetForPartitionException e) {
            unlessLost(consumer, e.partitions(), () -> consumer.seekToBeginning(e.partitions()));
        } catch (OffsetOutOfRangeException e) {
            unlessLost(consumer, e.partitions(), () -> Resets.reposition(stage, client, consumer, e));
        }
        return ConsumerRecords.empty();
    }

    /** What an application that commits its own offsets must do. */
    private final class ForgetOnRevocation implements ConsumerRebalanceListener {
        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            processed.keySet().removeAll(partitions);
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
    }

    /** Keeps every other partition paused, and swaps them every few seconds. */
    private void pauseAnother(KafkaConsumer<byte[], byte[]> consumer) {
        long turn = Clock.nowUs() / PAUSE_US;
        Set<TopicPartition> assigned = consumer.assignment();
        var paused = assigned.stream()
                .collect(Collectors.partitioningBy(one -> stage.producing && (one.partition() + turn) % 2 == 0));
        unlessLost(consumer, assigned, () -> {
            consumer.pause(paused.get(true));
            consumer.resume(paused.get(false));
        });
    }

    /** On the consumer protocol another thread takes partitions away, also just after a call has named them. */
    private void unlessLost(KafkaConsumer<byte[], byte[]> consumer, Set<TopicPartition> named, Runnable call) {
        try {
            call.run();
        } catch (IllegalStateException e) {
            if (!String.valueOf(e.getMessage()).startsWith("No current assignment")
                    || client.groupStyle() != Client.GroupStyle.CONSUMER_PROTOCOL
                    || consumer.assignment().containsAll(named)) {
                throw e;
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
