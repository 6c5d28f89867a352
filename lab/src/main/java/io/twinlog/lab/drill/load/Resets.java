package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.OutOfRange;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** Does what Kafka's own reset would, for a consumer that has it turned off, and records that for the checker to judge. */
final class Resets {
    /** The cluster may be away for as long as the drill likes. */
    private static final Duration LOOKUP_LIMIT = Duration.ofMinutes(10);

    private Resets() {}

    static void reposition(
            Stage stage, Client client, KafkaConsumer<byte[], byte[]> consumer, OffsetOutOfRangeException error) {
        Map<TopicPartition, Long> lost = new HashMap<>(error.offsetOutOfRangePartitions());
        if (error instanceof LogTruncationException truncation) {
            truncation.divergentOffsets().forEach(consumer::seek);
            lost.keySet().removeAll(truncation.divergentOffsets().keySet());
        }
        consumer.beginningOffsets(lost.keySet(), LOOKUP_LIMIT).forEach((partition, start) -> {
            stage.events.accept(new OutOfRange(
                    stage.layout.number(partition), client, lost.getOrDefault(partition, 0L), start, Clock.nowUs()));
            consumer.seek(partition, start);
        });
    }
}
