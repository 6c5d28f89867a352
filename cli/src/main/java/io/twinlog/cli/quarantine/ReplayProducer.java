package io.twinlog.cli.quarantine;

import io.twinlog.cli.Remote;
import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BiConsumer;
import java.util.function.BiPredicate;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.clients.producer.RecordMetadata;
import org.apache.kafka.common.InvalidRecordException;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.Metric;
import org.apache.kafka.common.errors.InvalidTimestampException;
import org.apache.kafka.common.errors.RecordBatchTooLargeException;
import org.apache.kafka.common.errors.RecordTooLargeException;
import org.apache.kafka.common.message.InitProducerIdRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.requests.InitProducerIdRequest;
import org.apache.kafka.common.requests.InitProducerIdResponse;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.jspecify.annotations.Nullable;

/**
 * A replay's transactions. They share one transactional ID, so a second replay fences the first. An open one holds up
 * the writer's read-committed consumers, so each is short, a signal aborts it, and the writer soon times it out.
 */
final class ReplayProducer implements AutoCloseable {
    private static final long TIMEOUT_MS = 10_000;

    /** A partition takes five batches of 16 KB in each round trip to a synchronous standby, which may be far away. */
    private static final long SLOWEST_BYTES_A_MS = 200;

    /** So that no record of a large transaction waits out its delivery timeout. */
    private static final int QUEUED_BYTES = 4 << 20;

    private static final Duration SENDING = Duration.ofSeconds(2);

    /** What a transaction still has to send when it stops taking records. A quota holds up each further request for longer. */
    private static final int WINDOW_BYTES = 64 << 10;

    /** By then Kafka's quotas have forgotten a burst. */
    private static final long LONGEST_REST_MS = 11_000;

    private static final int REST_A_THROTTLE = 10;

    private static final long SIGNAL_POLL_MS = 50;

    private final KafkaProducer<byte[], byte[]> producer;
    private final ExactHeaders headers = new ExactHeaders();
    private final boolean compresses;
    private final Thread onSignal = new Thread(this::stop, "abort-replay");
    private volatile boolean stopping;
    private final Metric throttle;

    /** The longest that a quota held up the last transaction. */
    private long throttledMs;

    /** @param largestBytes the most that must go in one transaction */
    ReplayProducer(Remote writer, CompressionType codec, long largestBytes) {
        Map<String, Object> settings = new HashMap<>(writer.clientSettings());
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, Copies.TRANSACTIONAL_ID);
        int wantedMs = (int) Math.min(600_000, TIMEOUT_MS + largestBytes / SLOWEST_BYTES_A_MS);
        settings.computeIfAbsent(ProducerConfig.TRANSACTION_TIMEOUT_CONFIG, unset -> allowedMs(writer, wantedMs));
        settings.put(ProducerConfig.COMPRESSION_TYPE_CONFIG, codec.name);
        // A copy is known by its content, so one that an interceptor had changed would be written again.
        settings.remove(ProducerConfig.INTERCEPTOR_CLASSES_CONFIG);
        // The writer has the limits that count.
        settings.put(ProducerConfig.MAX_REQUEST_SIZE_CONFIG, Integer.MAX_VALUE);
        settings.put(ProducerConfig.BUFFER_MEMORY_CONFIG, Long.MAX_VALUE / 2);
        settings.put(ProducerConfig.METRICS_SAMPLE_WINDOW_MS_CONFIG, 1_000);
        compresses = codec != CompressionType.NONE;
        producer = new KafkaProducer<>(settings, new ByteArraySerializer(), headers);
        throttle = producer.metrics().values().stream()
                .filter(metric -> metric.metricName().name().equals("produce-throttle-time-max"))
                .findAny()
                .orElseThrow();
        try {
            producer.initTransactions();
        } catch (KafkaException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
        Runtime.getRuntime().addShutdownHook(onSignal);
    }

    /** Any broker refuses a timeout above transaction.max.timeout.ms, and the login may not be allowed to read that. */
    private static int allowedMs(Remote writer, int wantedMs) {
        InitProducerIdResponse answer = writer.request(new InitProducerIdRequest.Builder(new InitProducerIdRequestData()
                .setTransactionalId(Copies.TRANSACTIONAL_ID)
                .setTransactionTimeoutMs(wantedMs)));
        return answer.error() == Errors.INVALID_TRANSACTION_TIMEOUT && wantedMs > 1
                ? allowedMs(writer, wantedMs * 3 / 4)
                : wantedMs;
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
        rest();
        checkRunning();
        Sending sending = new Sending();
        long began = System.nanoTime();
        int sent = 0;
        producer.beginTransaction();
        try {
            do {
                for (var record : groups.get(sent++)) {
                    sending.send(record);
                    sending.awaitAtMost(QUEUED_BYTES);
                }
                sending.awaitAtMost(WINDOW_BYTES);
            } while (sent < groups.size()
                    && !stopping
                    && !isThrottled()
                    && System.nanoTime() - began < SENDING.toNanos());
        } catch (KafkaException e) {
            // A send throws once an earlier one has failed.
            producer.flush();
            if (sending.refusals.isEmpty()) {
                throw e;
            }
        }
        sending.awaitAtMost(0);
        isThrottled();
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
        private long pendingBytes;

        void send(ProducerRecord<byte[], byte[]> record) {
            long bytes = Math.max(1, Copies.bytes(record));
            count(bytes);
            try {
                headers.expect(record.headers());
                producer.send(record, (place, error) -> {
                    if (error == null) {
                        stored.add(place);
                    } else if (isRefusal(error)) {
                        refusals.putIfAbsent(record.topic(), Futures.message(error));
                    } else if (failure == null) {
                        failure = error;
                    }
                    count(-bytes);
                });
            } catch (KafkaException e) {
                count(-bytes);
                throw e;
            }
        }

        private synchronized void count(long bytes) {
            pendingBytes += bytes;
            notifyAll();
        }

        /** Or until a signal comes. */
        synchronized void awaitAtMost(long bytes) {
            try {
                while (!stopping && pendingBytes > bytes) {
                    wait(SIGNAL_POLL_MS);
                }
            } catch (InterruptedException e) {
                stopping = true;
            }
        }
    }

    private boolean isThrottled() {
        throttledMs = Math.max(throttledMs, ((Number) throttle.metricValue()).longValue());
        return throttledMs > 0;
    }

    /** Waits a quota out between transactions, where that holds up no reader and no timeout runs. */
    private void rest() {
        long until = System.nanoTime()
                + TimeUnit.MILLISECONDS.toNanos(Math.min(LONGEST_REST_MS, REST_A_THROTTLE * throttledMs));
        while (!stopping && until - System.nanoTime() > 0) {
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(SIGNAL_POLL_MS));
        }
        throttledMs = 0;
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
