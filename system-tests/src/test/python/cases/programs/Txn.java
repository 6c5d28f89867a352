import java.io.*;
import java.util.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.StringSerializer;

/** Transactional producers that obey lines of "NAME ORDER ARGS", and answer each with "ok" or the exception. */
public class Txn {
    public static void main(String[] args) throws Exception {
        Map<String, KafkaProducer<String, String>> all = new HashMap<>();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            KafkaProducer<String, String> p = all.get(w[0]);
            try {
                switch (w[1]) {
                    case "init" -> {
                        Properties settings = new Properties();
                        settings.put("bootstrap.servers", args[0]);
                        settings.put("transactional.id", w[2]);
                        for (int i = 3; i < w.length; i++) settings.put(w[i].split("=")[0], w[i].split("=")[1]);
                        all.put(
                                w[0],
                                p = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
                        p.initTransactions();
                    }
                    case "begin" -> p.beginTransaction();
                    case "send" ->
                        p.send(new ProducerRecord<>(w[2], w.length > 4 ? Integer.parseInt(w[4]) : 0, null, w[3]))
                                .get();
                    case "queue" -> p.send(new ProducerRecord<>(w[2], 0, null, w[3]));
                    case "offsets" ->
                        p.sendOffsetsToTransaction(
                                Map.of(new TopicPartition(w[2], 0), new OffsetAndMetadata(Long.parseLong(w[3]))),
                                new ConsumerGroupMetadata(w[0]));
                    case "commit" -> p.commitTransaction();
                    case "abort" -> p.abortTransaction();
                    default -> throw new IllegalArgumentException(line);
                }
                System.out.println("ok");
            } catch (Exception e) {
                Throwable cause = e;
                while (cause.getCause() != null) cause = cause.getCause();
                System.out.println(cause.getClass().getSimpleName() + ": " + cause.getMessage());
            }
        }
    }
}
