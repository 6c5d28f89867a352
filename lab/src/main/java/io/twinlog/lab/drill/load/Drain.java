package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import java.time.Duration;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.InvalidOffsetException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/** Polls a consumer until it has reached the log ends that are set when the load stops, or is stuck. */
final class Drain {
    static final long STUCK_US = 30 * Clock.SECOND_US;
    private static final Duration POLL = Duration.ofMillis(200);

    private final Layout layout;
    private final KafkaConsumer<byte[], byte[]> consumer;
    private final CompletableFuture<long[]> ends;
    private long progressUs;

    Drain(Layout layout, KafkaConsumer<byte[], byte[]> consumer, CompletableFuture<long[]> ends) {
        this.layout = layout;
        this.consumer = consumer;
        this.ends = ends;
    }

    ConsumerRecords<byte[], byte[]> poll() {
        var records = consumer.poll(POLL);
        if (!records.isEmpty() || !ends.isDone() || progressUs == 0) {
            progressUs = Clock.nowUs();
        }
        return records;
    }

    boolean over() {
        if (!ends.isDone() || progressUs == 0) {
            return false;
        }
        Set<TopicPartition> partitions = consumer.assignment();
        return Clock.nowUs() - progressUs > STUCK_US
                || (!partitions.isEmpty()
                        && partitions.stream().allMatch(partition -> position(partition) >= end(partition)));
    }

    long end(TopicPartition partition) {
        return ends.join()[layout.number(partition)];
    }

    /** The consumer's position, or -1 while it has none. */
    long position(TopicPartition partition) {
        try {
            return consumer.position(partition, Duration.ofMillis(100));
        } catch (TimeoutException | InvalidOffsetException e) {
            return -1;
        }
    }
}
