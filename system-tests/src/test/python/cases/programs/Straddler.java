import java.time.Duration;
import java.util.*;
import java.util.concurrent.*;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import org.apache.kafka.clients.admin.*;
import org.apache.kafka.clients.consumer.*;
import org.apache.kafka.clients.producer.*;
import org.apache.kafka.common.*;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.serialization.*;
import org.apache.kafka.streams.*;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.*;

/**
 * Straddler SERVERS FOLDER: default clients that use the links "main" and "cards" at once. Each partition gets the numbers from 0.
 * It prints "wrong WHY" at a fault, and answers each line of standard input with "answer TEXT".
 */
public class Straddler {
    static final List<String> LINKS = List.of("main", "cards");
    static final int PARTITIONS = 3;
    static final Map<String, AtomicLong> DONE = new ConcurrentSkipListMap<>();
    static String servers;
    static volatile boolean writing = true;

    public static void main(String[] args) throws Exception {
        servers = args[0];
        var producer = producer(null);
        for (String link : LINKS) {
            run(() -> write(producer, link));
            run(() -> transact(link));
        }
        run(() -> read("main-classic", "classic"));
        run(() -> read("cards-modern", "consumer"));
        stream(args[1]);
        for (Scanner orders = new Scanner(System.in); orders.hasNextLine(); ) {
            String[] order = orders.nextLine().split(" ");
            try {
                System.out.println("answer " + obey(order));
            } catch (Exception e) {
                Throwable cause = e;
                while (cause.getCause() != null) cause = cause.getCause();
                System.out.println("answer " + cause);
            }
        }
    }

    static Object obey(String[] order) throws Exception {
        List<String> names = List.of(order).subList(1, order.length);
        if (order[0].equals("stop")) writing = false;
        if (Set.of("show", "stop").contains(order[0])) return DONE;
        if (order[0].equals("transact")) {
            try (var producer = producer(names.get(0))) {
                producer.initTransactions();
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(names.get(1), "x")).get();
                producer.commitTransaction();
                return "committed";
            }
        }
        if (order[0].equals("write")) {
            try (var producer = producer(null)) {
                for (String topic : names)
                    producer.send(new ProducerRecord<>(topic, "x")).get();
                return "written";
            }
        }
        if (order[0].equals("share")) {
            try (var consumer = new KafkaShareConsumer<>(
                    Map.of("bootstrap.servers", servers, "group.id", names.get(0)),
                    new StringDeserializer(),
                    new StringDeserializer())) {
                consumer.subscribe(names.subList(1, names.size()));
                while (consumer.poll(Duration.ofSeconds(1)).isEmpty()) {}
                return "read";
            }
        }
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            return administer(admin, order[0], names);
        }
    }

    static Object administer(Admin admin, String order, List<String> names) throws Exception {
        switch (order) {
            case "create" ->
                admin.createTopics(names.stream()
                                .map(name -> new NewTopic(name, 1, (short) 1))
                                .toList())
                        .all()
                        .get();
            case "set" ->
                admin.incrementalAlterConfigs(Map.of(
                                new ConfigResource(ConfigResource.Type.TOPIC, names.get(0)),
                                List.of(new AlterConfigOp(
                                        new ConfigEntry("retention.ms", "999999999"), AlterConfigOp.OpType.SET))))
                        .all()
                        .get();
            case "groups" -> {
                return admin.listGroups().all().get().stream()
                        .map(GroupListing::groupId)
                        .sorted()
                        .toList();
            }
            case "members" -> {
                return admin.describeConsumerGroups(names).all().get().values().stream()
                        .map(group -> group.members().size())
                        .toList();
            }
            default -> {
                var described = admin.describeTopics(names).allTopicNames().get();
                return names.stream()
                        .map(name ->
                                described.get(name).partitions().get(0).leader().id() / 100)
                        .toList();
            }
        }
        return "done";
    }

    static void run(Runnable work) {
        Thread thread = new Thread(work);
        thread.setUncaughtExceptionHandler((same, why) -> System.out.println("wrong " + why + " " + why.getCause()));
        thread.start();
    }

    static AtomicLong done(String what) {
        return DONE.computeIfAbsent(what, first -> new AtomicLong());
    }

    static KafkaProducer<String, String> producer(String id) {
        Map<String, Object> settings = new HashMap<>(Map.of("bootstrap.servers", servers));
        if (id != null) settings.put("transactional.id", id);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    static void write(KafkaProducer<String, String> producer, String link) {
        for (long n = 0; writing; n++) {
            done(link + ":sent").incrementAndGet();
            producer.send(
                    new ProducerRecord<>(link + ".java", (int) (n % PARTITIONS), "k", "" + n / PARTITIONS),
                    (at, why) -> {
                        if (why != null) System.out.println("wrong write " + why);
                        else done(link + ":written").incrementAndGet();
                    });
            LockSupport.parkNanos(50_000_000);
        }
    }

    /** A failover aborts the open one, which is then done again. */
    static void transact(String link) {
        var producer = producer(link + "-java");
        producer.initTransactions();
        while (writing) {
            try {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(link + ".txn", 0, "k", "" + done(link + ":committed")));
                insist(producer::commitTransaction);
                done(link + ":committed").incrementAndGet();
            } catch (KafkaException e) {
                System.out.println("aborted " + link + " " + e);
                insist(producer::abortTransaction);
            }
            LockSupport.parkNanos(200_000_000);
        }
        done(link + ":ended").set(1);
    }

    static void insist(Runnable call) {
        try {
            call.run();
        } catch (org.apache.kafka.common.errors.TimeoutException e) {
            insist(call);
        }
    }

    static void read(String group, String protocol) {
        var consumer = new KafkaConsumer<>(
                Map.of(
                        "bootstrap.servers",
                        servers,
                        "group.id",
                        group,
                        "group.protocol",
                        protocol,
                        "auto.offset.reset",
                        "earliest"),
                new StringDeserializer(),
                new StringDeserializer());
        consumer.subscribe(LINKS.stream().map(link -> link + ".java").collect(Collectors.toList()));
        Map<String, Long> next = new HashMap<>();
        while (true) {
            for (var record : consumer.poll(Duration.ofSeconds(1))) {
                long expected = next.merge(record.topic() + record.partition(), 1L, Long::sum) - 1;
                if (expected != Long.parseLong(record.value())) {
                    throw new IllegalStateException(group + " read " + record + " in place of " + expected);
                }
                done(record.topic().replace(".java", ":" + group)).incrementAndGet();
            }
        }
    }

    /** Exactly once, and so within one link. It makes its own changelog topic. */
    static void stream(String folder) {
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream("cards.txn", Consumed.with(Serdes.String(), Serdes.String()))
                .groupByKey()
                .count()
                .toStream()
                .foreach((key, count) -> done("cards:counted").set(count));
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "bootstrap.servers", servers,
                "application.id", "cards-streams",
                "processing.guarantee", "exactly_once_v2",
                "dsl.store.suppliers.class",
                        "org.apache.kafka.streams.state.BuiltInDslStoreSuppliers$InMemoryDslStoreSuppliers",
                "state.dir", folder));
        KafkaStreams streams = new KafkaStreams(builder.build(), settings);
        streams.setUncaughtExceptionHandler(why -> {
            System.out.println("wrong streams " + why + " " + why.getCause());
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        streams.start();
    }
}
