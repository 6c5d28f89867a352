import java.time.Duration;
import java.util.*;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.common.utils.Utils;

/**
 * Stayers SERVERS COUNT PARTITIONS SETTINGS_FILE: COUNT each of producers, transactional producers and consumers of "t". Each prints
 * "ready KIND N" once it has used every partition, and "crossed KIND N SECONDS" once it works after a line on standard input.
 */
public class Stayers {
    static volatile long markedMs = Long.MAX_VALUE;
    static int partitions;

    final String name;
    final Set<Integer> used = ConcurrentHashMap.newKeySet();
    final Set<Boolean> said = ConcurrentHashMap.newKeySet();

    Stayers(String name) {
        this.name = name;
    }

    public static void main(String[] args) throws Exception {
        partitions = Integer.parseInt(args[2]);
        for (int i = 0; i < Integer.parseInt(args[1]); i++) {
            for (String kind : List.of("producer", "transactor", "consumer")) {
                Properties settings = Utils.loadProps(args[3]);
                settings.put("bootstrap.servers", args[0]);
                String id = UUID.randomUUID().toString();
                if (kind.equals("transactor")) settings.put("transactional.id", id);
                if (kind.equals("consumer")) settings.put("group.id", id);
                Stayers one = new Stayers(kind + " " + i);
                new Thread(kind.equals("consumer") ? () -> one.read(settings) : () -> one.write(settings)).start();
            }
        }
        System.in.read();
        markedMs = System.currentTimeMillis();
    }

    void worked(long begunMs) {
        boolean late = begunMs > markedMs;
        if (used.size() == partitions && said.add(late)) {
            System.out.println(
                    late
                            ? "crossed " + name + " " + (System.currentTimeMillis() - markedMs) / 1000.0
                            : "ready " + name);
        }
    }

    void read(Properties settings) {
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        consumer.subscribe(List.of("t"));
        while (true) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                used.add(record.partition());
                worked(record.timestamp());
            }
        }
    }

    void write(Properties settings) {
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        boolean transacts = settings.containsKey("transactional.id");
        if (transacts) repeat(producer::initTransactions);
        for (int turn = ThreadLocalRandom.current().nextInt(partitions); ; turn++) {
            long begunMs = System.currentTimeMillis();
            var record = new ProducerRecord<String, String>("t", turn % partitions, null, "v");
            Runnable done = () -> {
                used.add(record.partition());
                worked(begunMs);
            };
            if (transacts) {
                transact(producer, record, done);
            } else {
                producer.send(record, (sent, failure) -> {
                    if (failure == null) done.run();
                });
            }
            LockSupport.parkNanos(ThreadLocalRandom.current().nextLong(1_000_000_000));
        }
    }

    static void transact(Producer<String, String> producer, ProducerRecord<String, String> record, Runnable done) {
        try {
            producer.beginTransaction();
            producer.send(record);
            repeat(producer::commitTransaction);
            done.run();
        } catch (KafkaException e) {
            repeat(producer::abortTransaction);
        }
    }

    static void repeat(Runnable call) {
        try {
            call.run();
        } catch (TimeoutException e) {
            repeat(call);
        }
    }
}
