package io.twinlog.cli.quarantine;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A replay's transactions. They share one transactional ID, so a second replay fences the first. An open one holds up
 * the writer's read-committed consumers, so each is short, a signal aborts it, and the writer soon times it out.
 */
final class ReplayProducer implements AutoCloseable {
    private static final long TIMEOUT_MS = 10_000;
    private static final long SLOWEST_BYTES_A_MS = 2_000;

    private final KafkaProducer<byte[], byte[]> producer;
    private final boolean compresses;
    private final Thread onSignal = new Thread(this::stop, "abort-replay");
    private volatile boolean stopping;

    /** @param largestBytes the most that must go in one transaction */
    ReplayProducer(Map<String, Object> writerSettings, CompressionType codec, long largestBytes) {
        Map<String, Object> settings = new HashMap<>(writerSettings);
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, Copies.TRANSACTIONAL_ID);
        settings.put(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, (int)
                Math.min(600_000, TIMEOUT_MS + largestBytes / SLOWEST_BYTES_A_MS));
        settings.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, codec.name);
        // The writer has the limits that count.
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, Integer.MAX_VALUE);
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, Long.MAX_VALUE / 2);
        compresses = codec != CompressionType.NONE;
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), new ByteArraySerializer());
        try {
            producer.initTransactions();
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    boolean compresses() {
        return compresses;
    }

    /**
     * Writes all of the records or none.
     *
     * @param stillRight asked once they are in the writer's logs
     * @param refused told of each topic that does not take a record, and why
     * @return whether they are committed
     */
    synchronized boolean write(
            List<ProducerRecord<byte[], byte[]>> records,
            Predicate<List<RecordMetadata>> stillRight,
            BiConsumer<String, String> refused) {
        checkRunning();
        List<RecordMetadata> stored = Collections.synchronizedList(new ArrayList<>());
        Map<String, String> refusals = new ConcurrentHashMap<>();
        producer.beginTransaction();
        try {
            for (int i = 0; i < records.size() && !stopping; i++) {
                String topic = records.get(i).topic();
                producer.send(records.get(i), (place, failure) -> {
                    if (failure == null) {
                        stored.add(place);
                    } else if (isRefusal(failure)) {
                        refusals.putIfAbsent(topic, Futures.message(failure));
                    }
                });
            }
        } catch (KafkaException e) {
            // A send throws once an earlier one has failed.
            producer.flush();
            if (refusals.isEmpty()) {
                throw e;
            }
        }
        if (!stopping) {
            producer.flush();
        }
        // After any other failure, the commit throws it.
        if (!stopping && refusals.isEmpty() && (stored.size() < records.size() || stillRight.test(stored))) {
            producer.commitTransaction();
            return true;
        }
        producer.abortTransaction();
        checkRunning();
        refusals.forEach(refused);
        return false;
    }

    /** Whether one topic's settings are the cause, so that the others can go on. */
    private static boolean isRefusal(Exception failure) {
        return failure instanceof InvalidTimestampException
                || failure instanceof InvalidRecordException
                || failure instanceof RecordTooLargeException
                || failure instanceof RecordBatchTooLargeException;
    }

    private void checkRunning() {
        if (stopping) {
            throw new Refusal("The replay was interrupted; repeat it to write the rest, which writes no record twice.");
        }
    }

    private void stop() {
        stopping = true;
        closeProducer();
    }

    /** Kafka aborts a transaction that is still open. */
    private synchronized void closeProducer() {
        producer.close(Duration.ofSeconds(5));
    }

    @Override
    public void close() {
        closeProducer();
        if (!stopping) {
            Runtime.getRuntime().removeShutdownHook(onSignal);
        }
    }
}
