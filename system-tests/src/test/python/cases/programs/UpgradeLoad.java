import java.io.*;
import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.*;

/** The load of by-hand/upgrade.py. Prints one event a line. Orders on standard input: "open NAME", "commit NAME", "stop". */
public class UpgradeLoad {
    static final Properties BASE = new Properties();
    static volatile boolean writing = true;

    interface Work {
        void run() throws Exception;
    }

    static void log(Object... words) {
        StringBuilder line = new StringBuilder().append(System.currentTimeMillis());
        for (Object word : words) line.append(' ').append(String.valueOf(word).replace('\n', ' '));
        System.out.println(line);
    }

    static Properties with(String... pairs) {
        Properties all = new Properties();
        all.putAll(BASE);
        for (int i = 0; i < pairs.length; i += 2) all.put(pairs[i], pairs[i + 1]);
        return all;
    }

    static KafkaProducer<String, String> producer(String... pairs) {
        return new KafkaProducer<>(with(pairs), new StringSerializer(), new StringSerializer());
    }

    static KafkaConsumer<String, String> consumer(String group, String protocol) {
        Properties all = with(
                "group.id",
                group,
                "group.protocol",
                protocol,
                "auto.offset.reset",
                "earliest",
                "enable.auto.commit",
                "false",
                "isolation.level",
                "read_committed");
        return new KafkaConsumer<>(all, new StringDeserializer(), new StringDeserializer());
    }

    /** An exception that escapes is fatal to the client, which is then made anew. */
    static void keep(String name, Work work) {
        new Thread(() -> {
                    while (true) {
                        try {
                            work.run();
                            return;
                        } catch (Exception e) {
                            log("FATAL", name, e, e.getCause());
                            e.printStackTrace();
                        }
                    }
                })
                .start();
    }

    static void plain(int partition) throws Exception {
        try (var p = producer()) {
            for (int i = 0; writing; i++, Thread.sleep(25)) {
                String value = "p" + partition + "-" + i;
                p.send(new ProducerRecord<>("plain", partition, value, value), (m, e) -> {
                    if (e == null) log("ACK", value, partition, m.offset());
                    else log("NACK", value, e);
                });
            }
        }
    }

    static void transact(String id) throws Exception {
        try (var p = producer("transactional.id", id)) {
            p.initTransactions();
            for (int i = 0; writing; i++) {
                String value = id + "-" + System.nanoTime();
                try {
                    p.beginTransaction();
                    p.send(new ProducerRecord<>("ta", i % 3, value, value)).get();
                    Thread.sleep(100);
                    p.send(new ProducerRecord<>("tb", (i + 1) % 3, value, value))
                            .get();
                    if (i % 7 == 6) {
                        p.abortTransaction();
                        log("ABORTED", value);
                    } else {
                        p.commitTransaction();
                        log("COMMITTED", value);
                    }
                } catch (Exception e) {
                    log("ERROR", id, e, e.getCause());
                    p.abortTransaction();
                    log("ABORTED", value);
                }
            }
        }
    }

    static void read(String group, String protocol) {
        try (var c = consumer(group, protocol)) {
            c.subscribe(List.of("plain", "ta"));
            while (true) {
                var records = c.poll(Duration.ofMillis(200));
                for (var r : records) log("READ", group, r.value());
                try {
                    if (!records.isEmpty()) c.commitSync();
                } catch (org.apache.kafka.common.KafkaException e) {
                    log("ERROR", group, e);
                }
            }
        }
    }

    static void pipe(String group, String protocol) {
        try (var c = consumer(group, protocol);
                var p = producer("transactional.id", group)) {
            p.initTransactions();
            c.subscribe(List.of("plain"));
            while (true) {
                var records = c.poll(Duration.ofMillis(200));
                if (records.isEmpty()) continue;
                try {
                    p.beginTransaction();
                    for (var r : records) p.send(new ProducerRecord<>(group, r.key(), r.value()));
                    p.sendOffsetsToTransaction(records.nextOffsets(), c.groupMetadata());
                    p.commitTransaction();
                } catch (org.apache.kafka.common.KafkaException e) {
                    log("ERROR", group, e, e.getCause());
                    p.abortTransaction();
                    c.committed(c.assignment()).forEach((at, offset) -> rewind(c, at, offset));
                }
            }
        }
    }

    static void rewind(Consumer<?, ?> c, TopicPartition at, OffsetAndMetadata offset) {
        try {
            c.seek(at, offset == null ? new OffsetAndMetadata(0) : offset);
        } catch (IllegalStateException lost) {
            // A dismissed member gets the partition again at its committed offset.
        }
    }

    public static void main(String[] args) throws Exception {
        BASE.load(new FileReader(args[1]));
        BASE.put("bootstrap.servers", args[0]);
        BASE.put("metadata.recovery.rebootstrap.trigger.ms", "2000");
        for (int i = 0; i < 3; i++) {
            int n = i;
            keep("plain" + n, () -> plain(n));
            keep("txn" + n, () -> transact("txn" + n));
        }
        for (String protocol : List.of("classic", "consumer")) {
            keep("read-" + protocol, () -> read("read-" + protocol, protocol));
            keep("pipe-" + protocol, () -> pipe("pipe-" + protocol, protocol));
        }
        Map<String, KafkaProducer<String, String>> open = new HashMap<>();
        BufferedReader in = new BufferedReader(new InputStreamReader(System.in));
        for (String line; (line = in.readLine()) != null; ) {
            String[] w = line.split(" ");
            try {
                if (w[0].equals("stop")) {
                    writing = false;
                } else if (w[0].equals("open")) {
                    var p = producer("transactional.id", w[1], "transaction.timeout.ms", "900000");
                    open.put(w[1], p);
                    p.initTransactions();
                    p.beginTransaction();
                    p.send(new ProducerRecord<>("long", 0, null, w[1] + "-first"))
                            .get();
                } else {
                    open.get(w[1])
                            .send(new ProducerRecord<>("long", 1, null, w[1] + "-second"))
                            .get();
                    open.get(w[1]).commitTransaction();
                }
                log("ANSWER", "ok");
            } catch (Exception e) {
                log("ANSWER", e, e.getCause());
            }
        }
        System.exit(0);
    }
}
