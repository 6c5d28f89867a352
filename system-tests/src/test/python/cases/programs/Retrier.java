import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * Prints and commits each record of t, with group.protocol=consumer. At the value "busy" it waits for a line on its input.
 * The group "asks" then goes back to its committed offsets, as an exactly-once loop does after an abort. After a refused
 * commit any goes back to that record, as Spring Kafka's default error handler does.
 * The group "retries" does that at once, as after a listener's failure. The group "pauses" pauses its assignment
 * over and over, until that is empty.
 *
 * <p>Arguments: servers, group.
 */
public class Retrier {
    public static void main(String[] args) throws Exception {
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        args[0],
                        "group.id",
                        args[1],
                        "group.protocol",
                        "consumer",
                        "enable.auto.commit",
                        false,
                        "auto.offset.reset",
                        "earliest",
                        "max.poll.records",
                        1),
                new StringDeserializer(),
                new StringDeserializer());
        var input = new BufferedReader(new InputStreamReader(System.in));
        var partition = new TopicPartition("t", 0);
        consumer.subscribe(List.of(partition.topic()));
        while (true) {
            for (var record : consumer.poll(Duration.ofMillis(100))) {
                System.out.println(record.value());
                if (record.value().equals("busy") && input.readLine() == null) {
                    System.exit(0);
                }
                try {
                    if (record.value().equals("busy") && args[1].equals("asks")) {
                        consumer.committed(consumer.assignment()).forEach(consumer::seek);
                    } else if (record.value().equals("busy") && args[1].startsWith("retries")) {
                        consumer.seek(partition, record.offset());
                    } else if (record.value().equals("busy") && args[1].equals("pauses")) {
                        pauseUntilDismissed(consumer);
                    } else {
                        commitOrSeekBack(consumer, partition, record.offset());
                    }
                } catch (IllegalStateException lostThePartition) {
                    // It has heard of its dismissal, and will start from the committed offset.
                } catch (KafkaException e) {
                    System.out.println("threw " + e.getClass().getSimpleName());
                }
            }
        }
    }

    private static void pauseUntilDismissed(KafkaConsumer<?, ?> consumer) throws InterruptedException {
        try {
            for (var held = consumer.assignment(); !held.isEmpty(); held = consumer.assignment()) {
                Thread.sleep(20);
                consumer.pause(held);
            }
            System.out.println("paused");
        } catch (IllegalStateException e) {
            System.out.println("paused, and threw " + e.getMessage());
        }
    }

    private static void commitOrSeekBack(KafkaConsumer<?, ?> consumer, TopicPartition partition, long offset) {
        try {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(offset + 1)));
        } catch (CommitFailedException refused) {
            consumer.seek(partition, offset);
        }
    }
}
