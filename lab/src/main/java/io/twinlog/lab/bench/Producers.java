package io.twinlog.lab.bench;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/** The writer's stock producers. Each call sends the next records of the data, so none is sent twice. */
final class Producers implements AutoCloseable {
    private static final int FEWEST = 4;

    /** A producer sends one batch of a partition at a time, so more would queue for the hottest. */
    private static final int RECORDS_PER_S_EACH = 125_000;

    private static final Map<String, Object> SETTINGS = Map.of(
            "acks",
            "all",
            "compression.type",
            "lz4",
            "linger.ms",
            5,
            "batch.size",
            131_072,
            "buffer.memory",
            134_217_728L);

    final Answers answers = new Answers();

    private final Data data;
    private final List<Producer<byte[], byte[]>> producers = new ArrayList<>();
    private long sent;

    /** When each record of one call was due, and when it was acknowledged. */
    record Sent(long firstNumber, long startNanos, long intervalNanos, long[] acknowledgedNanos) {
        long dueNanos(int index) {
            return startNanos + index * intervalNanos;
        }
    }

    Producers(Map<String, Object> connection, Data data, int recordsPerS) {
        this.data = data;
        connection.putAll(SETTINGS);
        if (recordsPerS > RECORDS_PER_S_EACH) {
            // Each batch takes its whole size from the buffer, which so many half-empty ones would exhaust.
            connection.putAll(Map.of("linger.ms", 20, "batch.size", 65_536));
        }
        for (int i = 0; i < Math.max(FEWEST, recordsPerS / RECORDS_PER_S_EACH); i++) {
            producers.add(new KafkaProducer<>(connection, new ByteArraySerializer(), new ByteArraySerializer()));
        }
    }

    long sent() {
        return sent;
    }

    void burst(int records) {
        send(records, 0);
    }

    /** Keeps to a schedule that does not slow down when the cluster does. */
    Sent steady(int recordsPerS, int seconds) {
        return send(recordsPerS * seconds, TimeUnit.SECONDS.toNanos(1) / recordsPerS);
    }

    private Sent send(int records, long intervalNanos) {
        Sent times = new Sent(sent, System.nanoTime(), intervalNanos, new long[records]);
        AtomicReference<@Nullable Exception> failure = new AtomicReference<>();
        Threads.each(producers, producer -> {
            for (int i = producers.indexOf(producer); i < records; i += producers.size()) {
                int index = i;
                ProducerRecord<byte[], byte[]> record = data.record(times.firstNumber() + index);
                Threads.sleepUntil(times.dueNanos(index));
                producer.send(record, (stored, error) -> {
                    times.acknowledgedNanos()[index] = System.nanoTime();
                    answers.add(times.firstNumber() + index, stored.offset());
                    failure.compareAndSet(null, error);
                });
            }
            producer.flush();
        });
        Exception error = failure.get();
        if (error != null) {
            throw new Refusal("The writer refused a record (" + Futures.message(error) + "); see its logs.");
        }
        sent += records;
        return times;
    }

    @Override
    public void close() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
    }
}
