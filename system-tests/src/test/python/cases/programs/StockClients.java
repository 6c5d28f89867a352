import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;

/**
 * StockClients KIND SERVERS COUNT FOLDER [KEY=VALUE...]. Each client prints "ready N" once it has worked, "crossed N" once it has done work
 * that began after a line came on standard input, and "died N WHY" at a failure.
 */
public class StockClients {
    static final Set<String> SAID = ConcurrentHashMap.newKeySet();
    static volatile long markedMs = Long.MAX_VALUE;

    public static void main(String[] args) throws Exception {
        for (int i = 0; i < Integer.parseInt(args[2]); i++) {
            int id = i;
            Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", args[1]));
            Arrays.stream(args, 4, args.length)
                    .map(each -> each.split("=", 2))
                    .forEach(pair -> settings.put(pair[0], pair[1]));
            new Thread(() -> {
                        switch (args[0]) {
                            case "transactor" -> transact(id, settings);
                            case "streams" -> stream(id, settings, args[3]);
                            case "reader" -> read(id, settings);
                            default -> list(id, settings);
                        }
                    })
                    .start();
        }
        System.in.read();
        markedMs = System.currentTimeMillis();
    }

    static void worked(int id, long beganMs) {
        String line = (beganMs > markedMs ? "crossed " : "ready ") + id;
        if (SAID.add(line)) System.out.println(line);
    }

    static void died(int id, Throwable why) {
        while (why.getCause() != null) why = why.getCause();
        System.out.println("died " + id + " " + why);
    }

    static void insist(Runnable call) {
        try {
            call.run();
        } catch (org.apache.kafka.common.errors.TimeoutException e) {
            insist(call);
        }
    }

    static void transact(int id, Map<String, Object> settings) {
        settings.put("transactional.id", "transactor-" + id);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        producer.initTransactions();
        while (true) {
            long beganMs = System.currentTimeMillis();
            try {
                producer.beginTransaction();
                for (var each : producer.partitionsFor("out"))
                    producer.send(new ProducerRecord<>("out", each.partition(), null, "v"));
                insist(producer::commitTransaction);
                worked(id, beganMs);
            } catch (KafkaException e) {
                died(id, e);
                insist(producer::abortTransaction);
            }
            java.util.concurrent.locks.LockSupport.parkNanos(1_000_000_000);
        }
    }

    static void stream(int id, Map<String, Object> settings, String folder) {
        settings.put("application.id", "streams-" + ProcessHandle.current().pid() + "-" + id);
        settings.put("state.dir", folder + "/state");
        boolean newer = settings.containsKey("group.protocol");
        if (newer) settings.put("main.consumer.retry.backoff.ms", 100 + 100 * id);
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("t", Consumed.with(Serdes.String(), Serdes.String()).withTimestampExtractor((record, before) -> {
                    worked(id, record.timestamp());
                    return record.timestamp();
                }))
                .to("out");
        var application = new KafkaStreams(builder.build(), new StreamsConfig(settings));
        application.setUncaughtExceptionHandler(failure -> {
            died(id, failure);
            return newer ? StreamThreadExceptionResponse.REPLACE_THREAD : StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        application.start();
    }

    static void read(int id, Map<String, Object> settings) {
        settings.put("auto.offset.reset", "none");
        var consumer = new KafkaConsumer<>(settings, new StringDeserializer(), new StringDeserializer());
        var all = consumer.partitionsFor("wide").stream()
                .map(each -> new TopicPartition("wide", each.partition()))
                .toList();
        consumer.assign(all);
        all.forEach(partition -> consumer.seek(partition, 0));
        Map<Integer, Long> latestMs = new HashMap<>();
        while (true) {
            try {
                consumer.poll(Duration.ofMillis(100))
                        .forEach(record -> latestMs.put(record.partition(), record.timestamp()));
                if (latestMs.size() == all.size()) worked(id, Collections.min(latestMs.values()));
            } catch (LogTruncationException e) {
                e.divergentOffsets().forEach(consumer::seek);
            }
        }
    }

    static void list(int id, Map<String, Object> settings) {
        Admin admin = Admin.create(settings);
        while (true) {
            try {
                admin.listTransactions().all().get();
                worked(id, 0);
            } catch (ExecutionException | InterruptedException e) {
                died(id, e);
            }
            java.util.concurrent.locks.LockSupport.parkNanos(10_000_000);
        }
    }
}
