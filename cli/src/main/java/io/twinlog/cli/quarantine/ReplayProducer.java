package io.twinlog.cli.quarantine;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.Quarantined.Saved;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerConfig;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.record.internal.CompressionType;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/**
 * A replay's transactions. They share one transactional ID, so a second replay fences the first. An open one holds up
 * the writer's read-committed consumers, so each is short, a signal aborts it, and the writer soon times it out.
 */
final class ReplayProducer implements AutoCloseable {
    private static final String TRANSACTIONAL_ID = "twinlog-replay";
    private static final long TIMEOUT_MS = 10_000;
    private static final long SLOWEST_BYTES_A_MS = 2_000;

    /** What a batch and a record add to the record's content, at most. */
    private static final int FRAMING_BYTES = 96;

    private final KafkaProducer<byte[], byte[]> producer;
    private final boolean compresses;
    private final Thread onSignal = new Thread(this::stop, "abort-replay");
    private volatile boolean stopping;

    /** @param largestBytes the most that must go in one transaction */
    ReplayProducer(Map<String, Object> writerSettings, CompressionType codec, long largestBytes) {
        Map<String, Object> settings = new HashMap<>(writerSettings);
        settings.put(ProducerConfig.TRANSACTIONAL_ID_CONFIG, TRANSACTIONAL_ID);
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

    /** The record as it is written again. */
    ProducerRecord<byte[], byte[]> copy(Saved saved, LostRecord record, int topicLimit) {
        ProducerRecord<byte[], byte[]> copy = new ProducerRecord<>(
                record.topic(),
                record.partition(),
                record.timestamp() < 0 ? null : record.timestamp(),
                record.key(),
                record.value());
        record.headers().forEach(header -> copy.headers().add(header.key(), header.value()));
        byte[] mark = (saved.id() + "#" + record.offset()).getBytes(StandardCharsets.UTF_8);
        boolean fitsOnlyCompressed = compresses && record.bytes() > topicLimit;
        if (fitsOnlyCompressed
                || record.bytes() + FRAMING_BYTES + RangeReplay.HEADER.length() + mark.length <= topicLimit) {
            copy.headers().add(RangeReplay.HEADER, mark);
        }
        return copy;
    }

    /**
     * Writes all of the records or none.
     *
     * @param stillRight asked once they are in the writer's logs
     * @return whether they are committed
     */
    synchronized boolean write(List<ProducerRecord<byte[], byte[]>> records, BooleanSupplier stillRight) {
        checkRunning();
        producer.beginTransaction();
        for (int i = 0; i < records.size() && !stopping; i++) {
            producer.send(records.get(i));
        }
        if (!stopping) {
            producer.flush();
        }
        if (!stopping && stillRight.getAsBoolean()) {
            producer.commitTransaction();
            return true;
        }
        producer.abortTransaction();
        checkRunning();
        return false;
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
