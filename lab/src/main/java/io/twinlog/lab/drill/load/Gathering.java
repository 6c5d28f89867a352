package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.record.Clock;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.TopicPartition;

/**
 * Joins the polls of a reader that is behind. Kafka's remote fetch gives one segment, so with a transaction for each poll a
 * pipeline never catches up once that takes longer than a segment took to fill.
 */
final class Gathering implements ConsumerRebalanceListener {
    private static final long LONGEST_US = 3 * Clock.SECOND_US;

    private final Consumer<byte[], byte[]> consumer;
    private final Supplier<ConsumerRecords<byte[], byte[]>> poll;
    private final Runnable rewind;
    private boolean revoked;

    /** @param rewind takes the consumer back to its committed offsets */
    Gathering(Consumer<byte[], byte[]> consumer, Supplier<ConsumerRecords<byte[], byte[]>> poll, Runnable rewind) {
        this.consumer = consumer;
        this.poll = poll;
        this.rewind = rewind;
    }

    /** Gives nothing if a rebalance took partitions in between, since another member may then have the same records. */
    ConsumerRecords<byte[], byte[]> poll() {
        Map<TopicPartition, List<ConsumerRecord<byte[], byte[]>>> records = new HashMap<>();
        var next = poll.get();
        var offsets = new HashMap<>(next.nextOffsets());
        long untilUs = Clock.nowUs() + LONGEST_US;
        revoked = false;
        while (!revoked) {
            for (TopicPartition partition : next.partitions()) {
                records.computeIfAbsent(partition, first -> new ArrayList<>()).addAll(next.records(partition));
            }
            offsets.putAll(next.nextOffsets());
            if (records.isEmpty() || !isBehind() || Clock.nowUs() > untilUs) {
                return new ConsumerRecords<>(records, offsets);
            }
            next = poll.get();
        }
        rewind.run();
        return ConsumerRecords.empty();
    }

    private boolean isBehind() {
        return consumer.assignment().stream()
                .anyMatch(partition -> consumer.currentLag(partition).orElse(0) > 0);
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        revoked = true;
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
}
