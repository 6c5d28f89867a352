import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * Crossers SERVERS COUNT PARTITIONS [KEY=VALUE...]: producers that keep writing to "t". Each prints "ready N" once every partition has
 * acknowledged, and "crossed N" once a record has been acknowledged that it sent after a line came on standard input.
 */
public class Crossers {
    static volatile boolean marked;

    public static void main(String[] args) throws Exception {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[0]));
        for (int i = 3; i < args.length; i++) settings.put(args[i].split("=")[0], args[i].split("=", 2)[1]);
        int partitions = Integer.parseInt(args[2]);
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            int id = i;
            var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
            new Thread(() -> write(id, producer, partitions)).start();
        }
        System.in.read();
        marked = true;
    }

    static void write(int id, Producer<String, String> producer, int partitions) {
        Set<Integer> reached = ConcurrentHashMap.newKeySet();
        Set<String> said = ConcurrentHashMap.newKeySet();
        for (int turn = 0; ; turn++) {
            boolean late = marked;
            producer.send(new ProducerRecord<>("t", turn % partitions, null, "v"), (sent, failure) -> {
                if (failure == null) {
                    reached.add(sent.partition());
                    String word = late ? "crossed" : "ready";
                    if (reached.size() == partitions && said.add(word)) System.out.println(word + " " + id);
                }
            });
            java.util.concurrent.locks.LockSupport.parkNanos(
                    ThreadLocalRandom.current().nextLong(600_000_000));
        }
    }
}
