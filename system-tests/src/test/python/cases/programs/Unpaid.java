import java.time.Duration;
import java.util.*;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.kstream.*;

/** Unpaid SERVERS STATE_DIR [KEY=VALUE...]: left-joins "orders" with "payments" within 10 s, and writes each order's outcome to "outcomes". */
public class Unpaid {
    public static void main(String[] args) throws Exception {
        Properties settings = new Properties();
        settings.put("bootstrap.servers", args[0]);
        settings.put("application.id", "unpaid");
        settings.put("state.dir", args[1]);
        settings.put("default.key.serde", Serdes.StringSerde.class);
        settings.put("default.value.serde", Serdes.StringSerde.class);
        for (int i = 2; i < args.length; i++) settings.put(args[i].split("=")[0], args[i].split("=")[1]);
        StreamsBuilder builder = new StreamsBuilder();
        builder.<String, String>stream("orders")
                .leftJoin(
                        builder.<String, String>stream("payments"),
                        (order, payment) -> order + (payment == null ? " unpaid" : " paid"),
                        JoinWindows.ofTimeDifferenceWithNoGrace(Duration.ofSeconds(10)))
                .to("outcomes");
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.setStateListener((now, before) -> System.out.println(now));
        streams.start();
        System.in.read();
        System.exit(0);
    }
}
