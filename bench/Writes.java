import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import java.nio.ByteBuffer;
import org.HdrHistogram.ConcurrentHistogram;
import org.HdrHistogram.Histogram;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * What default Java clients get from any running cluster: stock, stretched over two sites, or with zero-loss topics.
 *
 * <pre>
 * java -cp 'RELEASE/lib/*:RELEASE/kafka/*' bench/Writes.java SERVERS TOPIC create PARTITIONS [BROKER,BROKER,...]
 * java -cp ... bench/Writes.java SERVERS TOPIC latency | throughput | transactions | commits | outage SECONDS
 * </pre>
 *
 * The brokers, if named, are every partition's replicas, and the first two take turns to lead. For {@code outage}, lose
 * the region while it runs: it then reads the topic and looks for every acknowledged record.
 */
public final class Writes {
    private static final int SECONDS = 10;
    private static final Random RANDOM = new Random();
    private static String servers;
    private static String topic;

    public static void main(String[] arguments) throws Exception {
        servers = arguments[0];
        topic = arguments[1];
        switch (arguments[2]) {
            case "create" -> create(Integer.parseInt(arguments[3]), arguments.length > 4 ? arguments[4] : null);
            case "latency" -> IntStream.of(1000, 20, 1000).forEach(Writes::latency);
            case "throughput" -> IntStream.of(1, 8).forEach(Writes::throughput);
            case "transactions" -> transactions();
            case "commits" -> IntStream.of(16, 16, 1).forEach(Writes::commits);
            case "outage" -> outage(Integer.parseInt(arguments[3]));
            default -> throw new IllegalArgumentException("Unknown measurement " + arguments[2]);
        }
    }

    private static void create(int partitions, String brokers) throws Exception {
        Map<Integer, List<Integer>> replicas = new HashMap<>();
        for (int partition = 0; brokers != null && partition < partitions; partition++) {
            List<Integer> order = new ArrayList<>(
                    List.of(brokers.split(",")).stream().map(Integer::valueOf).toList());
            java.util.Collections.swap(order, 0, partition % 2);
            replicas.put(partition, order);
        }
        try (Admin admin = Admin.create(Map.of("bootstrap.servers", servers))) {
            NewTopic created =
                    brokers == null ? new NewTopic(topic, partitions, (short) 3) : new NewTopic(topic, replicas);
            admin.createTopics(List.of(created)).all().get();
        }
    }

    /** On a fixed schedule, so that a backlog counts. The first call warms up. */
    private static void latency(int perSecond) {
        Histogram micros = new ConcurrentHistogram(3);
        try (var producer = producer(Map.of())) {
            producer.send(record(-1));
            producer.flush();
            long start = System.nanoTime();
            for (int i = 0; i < perSecond * SECONDS; i++) {
                long due = waitUntil(start + i * 1_000_000_000L / perSecond);
                producer.send(record(-1), (stored, failure) -> {
                    require(failure);
                    micros.recordValue((System.nanoTime() - due) / 1000);
                });
            }
        }
        print("produce at " + perSecond + "/s", micros);
    }

    private static void throughput(int producers) {
        AtomicLong bytes = new AtomicLong();
        long from = System.nanoTime() + 3_000_000_000L;
        long until = from + SECONDS * 1_000_000_000L;
        List<Thread> threads = IntStream.range(0, producers)
                .mapToObj(i -> new Thread(() -> {
                    var producer = producer(Map.of());
                    while (System.nanoTime() < until) {
                        producer.send(record(-1), (stored, failure) -> {
                            long now = System.nanoTime();
                            if (now >= from && now < until) {
                                require(failure);
                                bytes.addAndGet(stored.serializedValueSize());
                            }
                        });
                    }
                    producer.close(Duration.ZERO);
                }))
                .peek(Thread::start)
                .toList();
        while (threads.stream().anyMatch(Thread::isAlive)) {
            LockSupport.parkNanos(100_000_000);
        }
        System.out.printf("%d producers: %.1f MB/s%n", producers, bytes.get() / 1e6 / SECONDS);
    }

    private static void transactions() {
        Histogram micros = new Histogram(3);
        try (var producer = producer(Map.of("transactional.id", topic + "-bench"))) {
            producer.initTransactions();
            for (int i = -30; i < 100; i++) {
                long start = System.nanoTime();
                producer.beginTransaction();
                IntStream.range(0, 4).forEach(part -> producer.send(record(-1)));
                producer.commitTransaction();
                if (i >= 0) {
                    micros.recordValue((System.nanoTime() - start) / 1000);
                }
            }
        }
        print("a transaction of four records", micros);
    }

    /** Producers that each rest for up to 40 ms between transactions of four records. The first call warms up. */
    private static void commits(int producers) {
        Histogram micros = new ConcurrentHistogram(3);
        long from = System.nanoTime() + 2_000_000_000L;
        long until = from + SECONDS * 1_000_000_000L;
        List<Thread> threads = IntStream.range(0, producers)
                .mapToObj(i -> new Thread(() -> {
                    try (var producer = producer(Map.of("transactional.id", topic + "-" + i))) {
                        producer.initTransactions();
                        while (System.nanoTime() < until) {
                            long start = waitUntil(System.nanoTime() + RANDOM.nextInt(40_000_000));
                            producer.beginTransaction();
                            IntStream.range(0, 4).forEach(part -> producer.send(record(-1)));
                            producer.commitTransaction();
                            if (start >= from) {
                                micros.recordValue((System.nanoTime() - start) / 1000);
                            }
                        }
                    }
                }))
                .peek(Thread::start)
                .toList();
        while (threads.stream().anyMatch(Thread::isAlive)) {
            LockSupport.parkNanos(100_000_000);
        }
        print(micros.getTotalCount() + " transactions of " + producers + " producers", micros);
    }

    private static void outage(int seconds) {
        BitSet acknowledged = new BitSet();
        Map<Integer, Long> lastNanos = new HashMap<>();
        AtomicLong gapNanos = new AtomicLong();
        try (var producer = producer(Map.of())) {
            long start = System.nanoTime();
            for (int i = 0; i < seconds * 1000; i++) {
                int number = i;
                waitUntil(start + i * 1_000_000L);
                producer.send(record(number), (stored, failure) -> {
                    if (failure == null) {
                        acknowledged.set(number);
                        long now = System.nanoTime();
                        Long last = lastNanos.put(stored.partition(), now);
                        gapNanos.accumulateAndGet(last == null ? 0 : now - last, Math::max);
                    }
                });
            }
        }
        System.out.printf(
                "sent %d, acknowledged %d, longest gap %d ms%n",
                seconds * 1000, acknowledged.cardinality(), gapNanos.get() / 1_000_000);
        findAll(acknowledged);
    }

    private static void findAll(BitSet acknowledged) {
        BitSet found = new BitSet();
        int twice = 0;
        Map<String, Object> settings = Map.of("bootstrap.servers", servers);
        try (var consumer = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            List<TopicPartition> all = consumer.partitionsFor(topic).stream()
                    .map(partition -> new TopicPartition(topic, partition.partition()))
                    .toList();
            consumer.assign(all);
            consumer.seekToBeginning(all);
            Map<TopicPartition, Long> ends = consumer.endOffsets(all);
            while (all.stream().anyMatch(partition -> consumer.position(partition) < ends.get(partition))) {
                for (var record : consumer.poll(Duration.ofSeconds(1))) {
                    int number = ByteBuffer.wrap(record.value()).getInt();
                    if (number >= 0) {
                        twice += found.get(number) ? 1 : 0;
                        found.set(number);
                    }
                }
            }
        }
        acknowledged.andNot(found);
        System.out.printf("lost %d, stored twice %d%n", acknowledged.cardinality(), twice);
    }

    /** About 1 KB, with a random key. */
    private static ProducerRecord<byte[], byte[]> record(int number) {
        byte[] value = new byte[200 + RANDOM.nextInt(1600)];
        ByteBuffer.wrap(value).putInt(number);
        return new ProducerRecord<>(topic, ByteBuffer.allocate(4).putInt(RANDOM.nextInt()).array(), value);
    }

    private static KafkaProducer<byte[], byte[]> producer(Map<String, Object> more) {
        Map<String, Object> settings = new HashMap<>(more);
        settings.put("bootstrap.servers", servers);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    private static long waitUntil(long nanos) {
        while (System.nanoTime() < nanos) {
            LockSupport.parkNanos(nanos - System.nanoTime());
        }
        return nanos;
    }

    private static void require(Exception failure) {
        if (failure != null) {
            failure.printStackTrace();
            Runtime.getRuntime().halt(1);
        }
    }

    private static void print(String name, Histogram micros) {
        System.out.printf(
                "%s: p50 %.0f ms, p99 %.0f ms%n",
                name, micros.getValueAtPercentile(50) / 1e3, micros.getValueAtPercentile(99) / 1e3);
    }
}
