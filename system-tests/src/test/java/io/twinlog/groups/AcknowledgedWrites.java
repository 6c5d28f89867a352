package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;

/** Plain writes that a group's commits follow, and transactions, on one cluster. It notes when each was acknowledged. */
final class AcknowledgedWrites {
    static final List<String> TOPICS = List.of("input", "plain", "ledger");
    static final int PARTITIONS = 3;
    static final TopicPartition INPUT = new TopicPartition("input", 0);

    private static final String BULK = "x".repeat(50_000);
    private static final long PAUSE_MS = 10;

    /** @param input the offset that is committed once this write is acknowledged, less one */
    record Write(String key, long sentMs, long acknowledgedMs, long input) {}

    private final int round;
    private final KafkaProducer<String, String> plain;
    private final KafkaProducer<String, String> transactional;
    private final Admin admin;
    private final Queue<Write> writes = new ConcurrentLinkedQueue<>();
    private final ExecutorService threads = Executors.newFixedThreadPool(2);

    /** Returns once both kinds flow. Each goes on until it fails. */
    AcknowledgedWrites(Clients writer, int round) {
        this.round = round;
        plain = writer.producer("linger.ms", "0");
        transactional = writer.producer("linger.ms", "0", "transactional.id", "ledger-" + round);
        admin = Admin.create(writer.settings());
        transactional.initTransactions();
        threads.submit(this::process);
        threads.submit(this::transact);
        soon().until(() ->
                writes.stream().map(write -> write.key().charAt(0)).distinct().count() == 2);
    }

    String group() {
        return "pipeline-" + round;
    }

    /** Puts one partition behind the others. */
    void burst(int partition, int records) {
        for (int i = 0; i < records; i++) {
            plain.send(new ProducerRecord<>("plain", partition, "bulk", BULK));
        }
        plain.flush();
    }

    List<Write> stop() throws InterruptedException {
        threads.shutdownNow();
        plain.close(Duration.ZERO);
        transactional.close(Duration.ZERO);
        admin.close(Duration.ZERO);
        threads.awaitTermination(10, TimeUnit.SECONDS);
        return List.copyOf(writes);
    }

    private Void process() throws Exception {
        for (int i = 0; ; i++) {
            String key = "p" + round + "-" + i;
            long sentMs = System.currentTimeMillis();
            plain.send(new ProducerRecord<>("plain", i % PARTITIONS, key, "")).get();
            writes.add(new Write(key, sentMs, System.currentTimeMillis(), i));
            admin.alterConsumerGroupOffsets(group(), Map.of(INPUT, new OffsetAndMetadata(i + 1)))
                    .all()
                    .get();
            Thread.sleep(PAUSE_MS);
        }
    }

    private Void transact() throws Exception {
        for (int i = 0; ; i++) {
            String key = "t" + round + "-" + i;
            transactional.beginTransaction();
            transactional.send(new ProducerRecord<>("ledger", i % PARTITIONS, key, ""));
            long sentMs = System.currentTimeMillis();
            transactional.commitTransaction();
            writes.add(new Write(key, sentMs, System.currentTimeMillis(), Long.MAX_VALUE));
            Thread.sleep(PAUSE_MS);
        }
    }
}
