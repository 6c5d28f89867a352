package io.twinlog.lab.bench;

import static io.twinlog.lab.bench.Figures.percentileMs;

import io.twinlog.lab.bench.Figures.BackToBack;
import io.twinlog.lab.bench.Figures.Commits;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** Stock transactional producers on the writer. They have a topic of their own, since markers take offsets. */
final class Transactions implements AutoCloseable {
    private static final int PRODUCERS = 40;
    private static final int EACH_A_SECOND = 5;
    private static final int RECORDS_EACH = 3;
    private static final int BUSY_PRODUCERS = 16;
    private static final int BUSY_RECORDS_EACH = 4;
    private static final int RECORD_BYTES = 1_000;
    private static final List<TopicPartition> PARTITIONS = IntStream.range(0, 30)
            .mapToObj(index -> new TopicPartition("transactions", index))
            .toList();
    private static final Duration LIMIT = Duration.ofMinutes(1);

    private final Data data = new Data(PARTITIONS, RECORD_BYTES);
    private final AtomicLong sent = new AtomicLong();
    private final Answers answers = new Answers();
    private final Site writer;
    private final Site standby;
    private final List<Producer<byte[], byte[]>> producers;

    Transactions(Sandbox sandbox, Map<String, Object> applications, Placement placement) {
        writer = new Site(Pair.connection(sandbox, sandbox.east().direct()), PARTITIONS);
        standby = new Site(Pair.connection(sandbox, sandbox.west().direct()), PARTITIONS);
        writer.createTopics(placement);
        producers = IntStream.range(0, PRODUCERS)
                .mapToObj(number -> producer(applications, number))
                .toList();
        Threads.each(producers, Producer::initTransactions);
    }

    private static Producer<byte[], byte[]> producer(Map<String, Object> connection, int number) {
        Map<String, Object> settings = new HashMap<>(connection);
        settings.put("transactional.id", "bench-" + number);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
    }

    /** Keeps to a schedule, so a transaction that waits for the markers of the one before it counts as slow. */
    Commits run(int seconds) {
        int aSecond = PRODUCERS * EACH_A_SECOND;
        long[] commitNanos = new long[aSecond * (Pair.LEAD_IN_S + seconds)];
        long[] wholeNanos = new long[commitNanos.length];
        long startNanos = System.nanoTime();
        Threads.each(producers, producer -> {
            for (int i = producers.indexOf(producer); i < commitNanos.length; i += PRODUCERS) {
                long dueNanos = startNanos + TimeUnit.SECONDS.toNanos(i) / aSecond;
                Threads.sleepUntil(dueNanos);
                begin(producer, RECORDS_EACH);
                producer.flush();
                long flushedNanos = System.nanoTime();
                producer.commitTransaction();
                commitNanos[i] = System.nanoTime() - flushedNanos;
                wholeNanos[i] = System.nanoTime() - dueNanos;
            }
        });
        int leadIn = aSecond * Pair.LEAD_IN_S;
        return new Commits(
                percentileMs(LongStream.of(commitNanos).skip(leadIn), 50),
                percentileMs(LongStream.of(commitNanos).skip(leadIn), 99),
                percentileMs(LongStream.of(wholeNanos).skip(leadIn), 99));
    }

    /** Each transaction includes the wait for the markers of the one before it. */
    BackToBack backToBack(int seconds) {
        long fromNanos = System.nanoTime() + TimeUnit.SECONDS.toNanos(Pair.LEAD_IN_S);
        long untilNanos = fromNanos + TimeUnit.SECONDS.toNanos(seconds);
        Queue<Long> nanos = new ConcurrentLinkedQueue<>();
        Threads.each(producers.subList(0, BUSY_PRODUCERS), producer -> {
            for (long beganNanos = System.nanoTime(); beganNanos < untilNanos; ) {
                begin(producer, BUSY_RECORDS_EACH);
                producer.commitTransaction();
                long endedNanos = System.nanoTime();
                if (endedNanos > fromNanos) {
                    nanos.add(endedNanos - beganNanos);
                }
                beganNanos = endedNanos;
            }
        });
        long[] all = nanos.stream().mapToLong(Long::longValue).toArray();
        return new BackToBack(percentileMs(LongStream.of(all), 50), percentileMs(LongStream.of(all), 99), all.length);
    }

    /** A record that fails makes the commit throw. */
    private void begin(Producer<byte[], byte[]> producer, int records) {
        producer.beginTransaction();
        for (int i = 0; i < records; i++) {
            long number = sent.getAndIncrement();
            producer.send(data.record(number), (stored, error) -> answers.add(number, stored.offset()));
        }
    }

    boolean areKept(boolean mirrored) {
        return answers.areKeptBy(mirrored ? List.of(writer, standby) : List.of(writer));
    }

    /** The figures of a writer whose transactions are not mirrored would not count. */
    void awaitCopied() {
        Await.until(
                LIMIT,
                () -> writer.ends().equals(standby.ends()),
                () -> "The transactions did not reach the standby; see the logs.");
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        writer.close();
        standby.close();
    }
}
