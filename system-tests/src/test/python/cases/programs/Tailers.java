import java.time.Duration;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Groups of one classic member each, which print the values of t and never commit. Arguments: servers, how many, settings. */
public class Tailers implements ConsumerRebalanceListener {
    public static void main(String[] args) {
        for (int n = 0; n < Integer.parseInt(args[1]); n++) {
            Map<String, Object> settings = new HashMap<>(Map.of(
                    "bootstrap.servers",
                    args[0],
                    "group.id",
                    "tails",
                    "enable.auto.commit",
                    false,
                    "auto.offset.reset",
                    "earliest"));
            Arrays.stream(args, 2, args.length)
                    .forEach(each -> settings.put(each.split("=")[0], each.split("=", 2)[1]));
            settings.put("group.id", settings.get("group.id") + "" + n);
            new Thread(() -> tail(settings)).start();
        }
    }

    private static void tail(Map<String, Object> settings) {
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        if (settings.get("pattern") instanceof String pattern) {
            consumer.subscribe(Pattern.compile(pattern), new Tailers());
        } else {
            consumer.subscribe(List.of("t"), new Tailers());
        }
        while (true) {
            consumer.poll(Duration.ofMillis(200)).forEach(record -> System.out.println(record.value()));
        }
    }

    @Override
    public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
        System.out.println("revoked");
    }

    @Override
    public void onPartitionsAssigned(Collection<TopicPartition> partitions) {}
}
