import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/**
 * A static member that never commits. At each assignment it looks for its group's offset, and then prints the offset of a
 * fixed time. Arguments: servers, topic, group.protocol, timestamp, and the ID of its group and client.
 */
public class Searcher {
    public static void main(String[] args) {
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        args[0],
                        "group.id",
                        args[4],
                        "client.id",
                        args[4],
                        "group.protocol",
                        args[2],
                        "group.instance.id",
                        "one",
                        "default.api.timeout.ms",
                        180_000,
                        "enable.auto.commit",
                        false),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.subscribe(List.of(args[1]), new ConsumerRebalanceListener() {
            public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

            public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                for (TopicPartition partition : partitions) {
                    consumer.committed(Set.of(partition));
                    var found = consumer.offsetsForTimes(Map.of(partition, Long.parseLong(args[3])));
                    System.out.println(found.get(partition).offset());
                }
            }
        });
        while (true) consumer.poll(Duration.ofMillis(100));
    }
}
