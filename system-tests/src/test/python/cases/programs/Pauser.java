import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentLinkedQueue;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringDeserializer;

/** Pauser SERVERS TOPIC assign|subscribe [KEY=VALUE...]: prints "partition value". Pauses all at a lost record, until "go". */
public class Pauser {
    public static void main(String[] args) throws Exception {
        Queue<String> orders = new ConcurrentLinkedQueue<>();
        new Thread(() -> {
                    new BufferedReader(new InputStreamReader(System.in)).lines().forEach(orders::add);
                    Runtime.getRuntime().halt(0);
                })
                .start();
        Properties s = new Properties();
        s.put("bootstrap.servers", args[0]);
        s.put("auto.offset.reset", "earliest");
        s.put("enable.auto.commit", "false");
        for (int i = 3; i < args.length; i++) s.put(args[i].split("=")[0], args[i].split("=")[1]);
        var c = new KafkaConsumer<>(s, new StringDeserializer(), new StringDeserializer());
        if (args[2].equals("subscribe")) c.subscribe(List.of(args[1]));
        else
            c.assign(c.partitionsFor(args[1]).stream()
                    .map(p -> new TopicPartition(args[1], p.partition()))
                    .toList());
        boolean go = false, ready = false;
        while (true) {
            var records = c.poll(Duration.ofMillis(100));
            for (var r : records) {
                System.out.println(r.partition() + " " + r.value());
                if (!go && r.value().matches(System.getenv().getOrDefault("PAUSE_AT", "lost") + ".*"))
                    c.pause(c.assignment());
            }
            if (!ready && !c.assignment().isEmpty()) {
                c.assignment().forEach(c::position);
                System.out.println("ready");
                ready = true;
            }
            String order = orders.poll();
            if ("hold".equals(order)) {
                System.out.println("holding");
                while (orders.poll() == null) Thread.sleep(20);
            } else if (order != null) {
                go = true;
                c.resume(c.assignment());
            }
        }
    }
}
