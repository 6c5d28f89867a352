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
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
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
import org.jspecify.annotations.Nullable;

/**
 * A replay's transactions. They share one transactional ID, so a second replay fences the first. An open one holds up
 * the writer's read-committed consumers, so each is short, a signal aborts it, and the writer soon times it out.
 */
final class ReplayProducer implements AutoCloseable {
    private static final long TIMEOUT_MS = 10_000;
    private static final long SLOWEST_BYTES_A_MS = 2_000;
    private static final Duration SENDING = Duration.ofSeconds(2);

    /** What a transaction still has to send when it stops taking records. */
    private static final int WINDOW_BYTES = 256 << 10;

    private static final long SIGNAL_POLL_MS = 50;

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
     * Writes groups of records in one transaction, for as long as that stays short. A quota or a slow line decides how many.
     *
     * @param stillRight asked of those that are in the writer's logs, with their number
     * @param refused told of each topic that does not take a record, and why
     * @return how many of the groups are committed; 0 after an abort
     */
    synchronized int write(
            List<List<ProducerRecord<byte[], byte[]>>> groups,
            BiPredicate<List<RecordMetadata>, Integer> stillRight,
            BiConsumer<String, String> refused) {
        checkRunning();
        Sending sending = new Sending();
        long began = System.nanoTime();
        int sent = 0;
        producer.beginTransaction();
        try {
            do {
                groups.get(sent++).forEach(sending::send);
            } while (sent < groups.size() && !stopping && System.nanoTime() - began < SENDING.toNanos());
        } catch (KafkaException e) {
            // A send throws once an earlier one has failed.
            producer.flush();
            if (sending.refusals.isEmpty()) {
                throw e;
            }
        }
        sending.awaitRoom(WINDOW_BYTES);
        if (sending.failure != null && sending.refusals.isEmpty()) {
            throw new KafkaException(sending.failure);
        }
        if (!stopping && sending.refusals.isEmpty() && stillRight.test(sending.stored, sent)) {
            producer.commitTransaction();
            return sent;
        }
        producer.abortTransaction();
        checkRunning();
        sending.refusals.forEach(refused);
        return 0;
    }

    /** The records of one transaction, of which few are on their way at a time. */
    private final class Sending {
        final List<RecordMetadata> stored = Collections.synchronizedList(new ArrayList<>());
        final Map<String, String> refusals = new ConcurrentHashMap<>();
        volatile @Nullable Exception failure;
        private final Semaphore room = new Semaphore(WINDOW_BYTES);

        void send(ProducerRecord<byte[], byte[]> record) {
            int bytes = (int) Math.min(WINDOW_BYTES, Copies.bytes(record));
            if (!awaitRoom(bytes)) {
                return;
            }
            try {
                producer.send(record, (place, error) -> {
                    if (error == null) {
                        stored.add(place);
                    } else if (isRefusal(error)) {
                        refusals.putIfAbsent(record.topic(), Futures.message(error));
                    } else if (failure == null) {
                        failure = error;
                    }
                    room.release(bytes);
                });
            } catch (KafkaException e) {
                room.release(bytes);
                throw e;
            }
        }

        /** False if a signal came first. */
        boolean awaitRoom(int bytes) {
            try {
                while (!stopping) {
                    if (room.tryAcquire(bytes, SIGNAL_POLL_MS, TimeUnit.MILLISECONDS)) {
                        return true;
                    }
                }
            } catch (InterruptedException e) {
                stopping = true;
            }
            return false;
        }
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
