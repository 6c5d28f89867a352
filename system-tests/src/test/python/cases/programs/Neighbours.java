import java.util.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.StringSerializer;

/** A default producer that keeps writing to "t", and prints the IDs of the brokers that it knows. Argument: the servers. */
public class Neighbours implements Partitioner {
    public static void main(String[] args) throws Exception {
        var settings = Map.<String, Object>of("bootstrap.servers", args[0], "partitioner.class", Neighbours.class);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        for (int n = 0; ; n++) {
            producer.send(new ProducerRecord<>("t", "" + n));
            Thread.sleep(20);
        }
    }

    @Override
    public int partition(String topic, Object key, byte[] keyBytes, Object value, byte[] valueBytes, Cluster cluster) {
        System.out.println(cluster.nodes().stream().map(Node::id).sorted().toList());
        return 0;
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
