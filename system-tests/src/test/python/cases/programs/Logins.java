import java.io.FileReader;
import java.util.ArrayList;
import java.util.Properties;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.StringSerializer;

/** Starts producers side by side, and prints how each one's first send ends. Arguments: servers, user, password, settings file, count. */
public class Logins {
    public static void main(String[] args) throws Exception {
        var sends = new ArrayList<Thread>();
        for (int i = 0; i < Integer.parseInt(args[4]); i++) {
            Properties settings = new Properties();
            settings.load(new FileReader(args[3]));
            settings.put("bootstrap.servers", args[0]);
            settings.put(
                    "sasl.jaas.config",
                    "org.apache.kafka.common.security.scram.ScramLoginModule required username=\"%s\" password=\"%s\";"
                            .formatted(args[1], args[2]));
            settings.put("max.block.ms", "150000");
            settings.put("buffer.memory", "1048576");
            var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
            sends.add(new Thread(() -> System.out.println(send(producer))));
        }
        sends.forEach(Thread::start);
        for (Thread send : sends) send.join();
        Runtime.getRuntime().halt(0);
    }

    static String send(Producer<String, String> producer) {
        try {
            producer.send(new ProducerRecord<>("eu.pay", "x")).get(120, TimeUnit.SECONDS);
            return "ok";
        } catch (Exception e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            return cause.getClass().getSimpleName();
        }
    }
}
