import java.io.*;
import java.time.Duration;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A stock share consumer that prints each value. Takes "hold" and "go" on its input. */
public class ShareReader {
    static volatile String order = "go";

    public static void main(String[] args) throws Exception {
        new Thread(() -> {
                    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(line -> order = line);
                    Runtime.getRuntime().halt(0);
                })
                .start();
        var consumer = new KafkaShareConsumer<>(
                Map.<String, Object>of("bootstrap.servers", args[0], "group.id", args.length > 2 ? args[2] : "queue"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.subscribe(List.of(args[1]));
        while (true) {
            if (order.equals("hold")) System.out.println("holding");
            while (order.equals("hold")) Thread.sleep(50);
            try {
                consumer.poll(Duration.ofMillis(100)).forEach(record -> System.out.println(record.value()));
            } catch (RuntimeException e) {
                System.out.println("error " + e);
                Thread.sleep(1000);
            }
        }
    }
}
