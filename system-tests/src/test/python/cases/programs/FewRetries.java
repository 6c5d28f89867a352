import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/**
 * One idempotent producer for each partition of t, which writes 0, 1, 2 and so on until a line is typed. Prints "ok" or
 * "failed", the partition and the number for each, and at last "done".
 *
 * <p>Arguments: servers, and each producer's {@code retries}.
 */
public class FewRetries {
    public static void main(String[] args) throws Exception {
        List<KafkaProducer<String, String>> producers = new ArrayList<>();
        for (String retries : List.of(args).subList(1, args.length)) {
            producers.add(new KafkaProducer<>(
                    Map.<String, Object>of("bootstrap.servers", args[0], "retries", retries),
                    new StringSerializer(),
                    new StringSerializer()));
        }
        for (int number = 0; System.in.available() == 0; number++) {
            for (int partition = 0; partition < producers.size(); partition++) {
                String which = partition + " " + number;
                producers
                        .get(partition)
                        .send(
                                new ProducerRecord<>("t", partition, null, String.valueOf(number)),
                                (stored, failure) -> System.out.println((failure == null ? "ok " : "failed ") + which));
            }
            Thread.sleep(25);
        }
        producers.forEach(KafkaProducer::close);
        System.out.println("done");
    }
}
