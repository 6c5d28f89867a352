import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A member that prints each value of t. Takes "hold", "go", "committed" and "commit" on its input, and echoes each when done. */
public class Member {
    public static void main(String[] args) throws Exception {
        BlockingQueue<String> orders = new LinkedBlockingQueue<>();
        new Thread(() -> {
                    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(orders::add);
                    Runtime.getRuntime().halt(0);
                })
                .start();
        var consumer = new KafkaConsumer<>(
                Map.<String, Object>of(
                        "bootstrap.servers",
                        args[0],
                        "group.id",
                        args[1],
                        "group.protocol",
                        args[2],
                        "enable.auto.commit",
                        false),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.subscribe(List.of("t"));
        for (boolean busy = false; ; ) {
            String order = busy ? orders.take() : orders.poll();
            try {
                switch (order == null ? "" : order) {
                    case "hold" -> busy = true;
                    case "go" -> busy = false;
                    case "committed" -> consumer.committed(consumer.assignment());
                    case "commit" -> consumer.commitSync();
                    default -> consumer.poll(Duration.ofMillis(100)).forEach(r -> System.out.println(r.value()));
                }
            } catch (CommitFailedException e) {
                System.out.println("refused");
            }
            if (order != null) System.out.println(order);
        }
    }
}
