package io.twinlog.transactions;

import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.locks.LockSupport;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;
import org.slf4j.LoggerFactory;

/** Transactional producers that each keep writing one record, the transfer's name, to several partitions of a topic. */
final class Transfers implements AutoCloseable {
    static final int LEGS = 3;

    private final Set<String> acknowledged = ConcurrentHashMap.newKeySet();
    private final Set<String> aborted = ConcurrentHashMap.newKeySet();
    private final List<KafkaProducer<String, String>> producers = new ArrayList<>();
    private final ExecutorService threads = Executors.newCachedThreadPool();
    private final String topic;
    private final int partitions;
    private final List<Timing> timings = new ArrayList<>();
    private volatile Duration pause = Duration.ZERO;
    private volatile boolean stopped;

    /** @param whole from the transaction's beginning, which may have to wait for the last one's markers */
    record Timing(Duration commit, Duration whole) {}

    Transfers(Sandbox sandbox, String cluster, String topic, int partitions, int count) {
        this.topic = topic;
        this.partitions = partitions;
        String run = UUID.randomUUID().toString().substring(0, 8);
        for (int i = 0; i < count; i++) {
            String id = topic + "-" + run + "-" + i;
            KafkaProducer<String, String> producer = producer(sandbox, cluster, id);
            producers.add(producer);
            Random random = new Random(i);
            threads.execute(() -> transfer(producer, id, random));
        }
    }

    static KafkaProducer<String, String> producer(Sandbox sandbox, String cluster, String transactionalId) {
        Map<String, Object> settings =
                sandbox.clientSettings(sandbox.cluster(cluster).direct());
        settings.put("transactional.id", transactionalId);
        return new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
    }

    Set<String> acknowledged() {
        return Set.copyOf(acknowledged);
    }

    /** The mean rest between a producer's transactions. */
    void pace(Duration mean) {
        pause = mean;
    }

    /** Those since the last call. */
    synchronized List<Timing> takeTimings() {
        List<Timing> taken = List.copyOf(timings);
        timings.clear();
        return taken;
    }

    private synchronized void time(long begunNanos, long flushedNanos) {
        long now = System.nanoTime();
        timings.add(new Timing(Duration.ofNanos(now - flushedNanos), Duration.ofNanos(now - begunNanos)));
    }

    Set<String> aborted() {
        return Set.copyOf(aborted);
    }

    /** Waits until so many more commits have been acknowledged. */
    void awaitMore(int commits) {
        int wanted = acknowledged.size() + commits;
        Await.until(Duration.ofSeconds(60), () -> acknowledged.size() >= wanted, () -> "The producers commit nothing.");
    }

    /** Ends at the first failure, which is how a producer meets the end of its cluster. */
    private void transfer(KafkaProducer<String, String> producer, String id, Random random) {
        try {
            producer.initTransactions();
            for (int count = 0; !stopped; count++) {
                String name = id + "/" + count;
                int first = random.nextInt(partitions);
                LockSupport.parkNanos((long) (2 * random.nextDouble() * pause.toNanos()));
                long begun = System.nanoTime();
                producer.beginTransaction();
                for (int leg = 0; leg < LEGS; leg++) {
                    producer.send(new ProducerRecord<>(topic, (first + leg) % partitions, name, name));
                }
                producer.flush();
                if (random.nextInt(8) == 0) {
                    aborted.add(name);
                    producer.abortTransaction();
                } else {
                    long flushed = System.nanoTime();
                    producer.commitTransaction();
                    time(begun, flushed);
                    acknowledged.add(name);
                }
            }
        } catch (KafkaException | IllegalStateException e) {
            LoggerFactory.getLogger(Transfers.class).info("Producer {} has ended: {}", id, e.toString());
        }
    }

    @Override
    public void close() {
        stopped = true;
        producers.forEach(producer -> producer.close(Duration.ZERO));
        threads.shutdownNow();
    }
}
