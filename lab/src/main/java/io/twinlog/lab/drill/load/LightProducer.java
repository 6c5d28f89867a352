package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Sent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.compress.Compression;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.record.internal.MemoryRecords;
import org.apache.kafka.common.record.internal.SimpleRecord;
import org.jspecify.annotations.Nullable;

/** An idempotent producer with its own producer ID and one batch in flight. */
final class LightProducer {
    private static final long LINGER_US = 100_000;
    private static final int BATCH_BYTES = 256_000;
    private static final int PARTITIONS = 3;

    /** Records that are sent, and retried, together. */
    record Batch(int partition, MemoryRecords bytes, List<SimpleRecord> contents, List<Sent> records) {}

    final Client client;
    boolean waiting;
    private final Stage stage;
    private final Traffic traffic;
    private final int[] keys = new int[PARTITIONS];
    private final int[] partitions = new int[PARTITIONS];
    private final Map<Integer, Integer> sequences = new HashMap<>();
    private long producerId = -1;
    private short epoch;
    private int records;
    private int batches;
    private long retryUs;
    private @Nullable Batch batch;

    LightProducer(Stage stage, Client client) {
        this.stage = stage;
        this.client = client;
        traffic = new Traffic(stage, client);
        for (int i = 0; i < PARTITIONS; i++) {
            keys[i] = traffic.nextKey();
            partitions[i] = traffic.partitionOf(keys[i]);
        }
    }

    boolean hasId() {
        return producerId >= 0;
    }

    boolean idle() {
        return batch == null;
    }

    boolean mayAct(long nowUs) {
        return !waiting && nowUs >= retryUs;
    }

    void takeId(long id, short idEpoch) {
        producerId = id;
        epoch = idEpoch;
        sequences.clear();
        traffic.begin();
    }

    void backOff() {
        retryUs = Clock.nowUs() + Wire.BACKOFF_US;
    }

    /** The batch to send: the unanswered one, or else a new one if records are due. */
    Optional<Batch> batch(long nowUs) {
        if (batch == null && stage.producing && traffic.dueUs() + LINGER_US <= nowUs) {
            batch = fill(batches++ % PARTITIONS, nowUs);
        }
        return Optional.ofNullable(batch);
    }

    private Batch fill(int slot, long nowUs) {
        List<SimpleRecord> contents = new ArrayList<>();
        List<Sent> unanswered = new ArrayList<>();
        int partition = partitions[slot];
        for (int total = 0; total < BATCH_BYTES && traffic.dueUs() <= nowUs; traffic.advance()) {
            long id = client.id(++records);
            int bytes = traffic.nextSize();
            contents.add(new SimpleRecord(nowUs / 1_000, Traffic.keyBytes(keys[slot]), Payload.of(id, 0, 0, bytes)));
            unanswered.add(new Sent(partition, id, 0, bytes, false, -1, traffic.dueUs(), 0));
            total += bytes;
        }
        return number(partition, contents, unanswered);
    }

    private Batch number(int partition, List<SimpleRecord> contents, List<Sent> unanswered) {
        int sequence = sequences.merge(partition, contents.size(), Integer::sum) - contents.size();
        Compression codec = Compression.of(Traffic.codec(client)).build();
        return new Batch(
                partition,
                MemoryRecords.withIdempotentRecords(
                        codec, producerId, epoch, sequence, contents.toArray(SimpleRecord[]::new)),
                contents,
                unanswered);
    }

    /** Returns whether the batch is to be retried. */
    boolean answer(Errors error, long baseOffset) {
        waiting = false;
        if (error == Errors.NONE || error == Errors.DUPLICATE_SEQUENCE_NUMBER) {
            finish(true, baseOffset);
        } else if (error == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER && batch != null) {
            // Brokers take this for Kafka's Java client, which starts a new epoch here and sends again.
            takeId(producerId, (short) (epoch + 1));
            batch = number(batch.partition(), batch.contents(), batch.records());
        } else if (error.exception() instanceof RetriableException) {
            backOff();
            return true;
        } else {
            abandon(error.exception());
        }
        return false;
    }

    /** Gives up the batch, whose fate is unknown, and with it the producer ID. */
    void abandon(Exception cause) {
        stage.failed(client, cause);
        waiting = false;
        finish(false, -1);
        producerId = -1;
    }

    private void finish(boolean acknowledged, long baseOffset) {
        long nowUs = Clock.nowUs();
        long offset = baseOffset;
        for (Sent sent : batch == null ? List.<Sent>of() : batch.records()) {
            stage.events.accept(new Sent(
                    sent.partition(),
                    sent.id(),
                    0,
                    sent.bytes(),
                    acknowledged,
                    baseOffset < 0 ? -1 : offset++,
                    sent.sentUs(),
                    nowUs));
        }
        batch = null;
    }
}
