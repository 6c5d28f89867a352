import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;

/** Consumers that are behind and poll often, through clean elections on two brokers. Prints what their polls threw. */
public final class PollAtAnElection {
    private static final int PARTITIONS = 12;
    private static final Map<String, Integer> THROWN = new ConcurrentHashMap<>();

    public static void main(String[] args) throws Exception {
        String servers = args[0];
        Admin admin = Admin.create(Map.of("bootstrap.servers", servers));
        List<Integer> brokers =
                admin.describeCluster().nodes().get().stream().map(Node::id).toList();
        admin.createTopics(List.of(new NewTopic("t", PARTITIONS, (short) 2)))
                .all()
                .get();
        start(() -> produce(servers));
        for (String protocol : List.of("classic", "consumer")) {
            IntStream.range(0, 6).forEach(group -> start(() -> consume(servers, protocol, protocol + group)));
        }
        Thread.sleep(5000);
        for (int round = 0; round < Integer.parseInt(args[1]); round++) {
            Map<TopicPartition, Optional<NewPartitionReassignment>> orders = new HashMap<>();
            for (int index = 0; index < PARTITIONS; index++) {
                int first = (index + round) % 2;
                orders.put(
                        new TopicPartition("t", index),
                        Optional.of(new NewPartitionReassignment(List.of(brokers.get(first), brokers.get(1 - first)))));
            }
            admin.alterPartitionReassignments(orders).all().get();
            admin.electLeaders(ElectionType.PREFERRED, Set.copyOf(orders.keySet()))
                    .partitions()
                    .get();
            Thread.sleep(500);
        }
        System.out.println("thrown " + THROWN);
        Runtime.getRuntime().halt(0);
    }

    private static void produce(String servers) {
        var producer = new KafkaProducer<>(
                Map.<String, Object>of("bootstrap.servers", servers), new StringSerializer(), new StringSerializer());
        for (int count = 0; ; count++) {
            producer.send(new ProducerRecord<>("t", count % PARTITIONS, null, "payment"));
            if (count % 10 == 0) {
                LockSupport.parkNanos(3_000_000);
            }
        }
    }

    private static void consume(String servers, String protocol, String group) {
        Deserializer<String> slow = (topic, bytes) -> {
            LockSupport.parkNanos(1_000_000);
            return "";
        };
        Map<String, Object> settings = Map.of(
                "bootstrap.servers",
                servers,
                "group.id",
                group,
                "group.protocol",
                protocol,
                "max.poll.records",
                1,
                "metadata.max.age.ms",
                100);
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), slow);
        consumer.subscribe(List.of("t"));
        while (true) {
            try {
                consumer.poll(Duration.ofMillis(100));
            } catch (IllegalStateException e) {
                THROWN.merge(
                        protocol + ": " + e.getMessage() + " in " + e.getStackTrace()[2].getMethodName(),
                        1,
                        Integer::sum);
            }
        }
    }

    private static void start(Runnable work) {
        new Thread(work).start();
    }
}
