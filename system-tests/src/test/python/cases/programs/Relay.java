import java.io.BufferedReader;
import java.io.InputStreamReader;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * The plain at-least-once loop: poll, work, write the results, wait for them, commit. It copies a topic to the one named
 * after its group, ten records at a time. Each line on standard input lets it finish the work on one poll.
 *
 * <p>Arguments: servers, topic, group, a group.protocol or "assign", and any of "listener", "seeks", "latest", "hasty" and "no-epoch".
 */
public class Relay {
    public static void main(String[] args) throws Exception {
        List<String> options = List.of(args).subList(3, args.length);
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        args[0],
                        "group.id",
                        args[2],
                        "group.protocol",
                        args[3].replace("assign", "classic"),
                        "enable.auto.commit",
                        false,
                        "auto.offset.reset",
                        options.contains("latest") ? "latest" : "earliest",
                        "max.poll.interval.ms",
                        options.contains("hasty") ? 10_000 : 300_000,
                        "max.poll.records",
                        10),
                new StringDeserializer(),
                new StringDeserializer());
        var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", args[0], "linger.ms", 0),
                new StringSerializer(),
                new StringSerializer());
        var work = new BufferedReader(new InputStreamReader(System.in));
        TopicPartition input = new TopicPartition(args[1], 0);
        if (options.contains("assign")) {
            consumer.assign(List.of(input));
        } else if (options.contains("listener")) {
            consumer.subscribe(List.of(input.topic()), new ConsumerRebalanceListener() {
                public void onPartitionsRevoked(Collection<TopicPartition> partitions) {}

                public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
                    if (options.contains("seeks") && !partitions.isEmpty()) {
                        consumer.seekToBeginning(partitions);
                    }
                }
            });
        } else {
            consumer.subscribe(List.of(input.topic()));
        }
        boolean placed = false;
        while (true) {
            var records = consumer.poll(Duration.ofMillis(200));
            if (!placed && !consumer.assignment().isEmpty()) {
                consumer.position(input);
                System.out.println("placed");
                placed = true;
            }
            if (records.isEmpty()) {
                continue;
            }
            System.out.println("polled " + records.iterator().next().offset());
            if (work.readLine() == null) {
                System.exit(0);
            }
            for (var record : records) {
                producer.send(new ProducerRecord<>(args[2], record.value())).get();
            }
            var next = new HashMap<>(records.nextOffsets());
            if (options.contains("no-epoch")) {
                next.replaceAll((partition, offset) -> new OffsetAndMetadata(offset.offset()));
            }
            try {
                consumer.commitSync(next);
                System.out.println("committed " + next.get(input).offset());
            } catch (KafkaException e) {
                System.out.println("refused " + e);
            }
        }
    }
}
