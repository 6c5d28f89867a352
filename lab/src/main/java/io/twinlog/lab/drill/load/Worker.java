package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Keyed;
import io.twinlog.lab.drill.record.Event.Sent;
import java.time.Duration;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.InterruptException;
import org.apache.kafka.common.errors.RetriableException;
import org.apache.kafka.common.errors.TimeoutException;

/** A thread that runs a client. After a fatal error it records that and starts a new one. */
abstract class Worker implements Runnable {
    static final int SMALL_BYTES = 64;
    static final Duration CLOSE_LIMIT = Duration.ofSeconds(30);

    private static final int KEY_LIFE_S = 25;

    /** Kafka's default, less the few seconds for which a batch that waits takes later records. */
    private static final long DELIVERY_TIMEOUT_US = 115 * Clock.SECOND_US;

    final Stage stage;
    final Client client;

    /** Set once the client is connected and at work. */
    volatile boolean ready;

    private int records;

    Worker(Stage stage, Client client) {
        this.stage = stage;
        this.client = client;
    }

    /** Runs one Kafka client until its work is over. */
    abstract void work() throws InterruptedException;

    @Override
    public final void run() {
        try {
            while (!attempt() && stage.producing) {
                TimeUnit.SECONDS.sleep(1);
            }
        } catch (InterruptedException | InterruptException e) {
            Thread.currentThread().interrupt();
        }
    }

    private boolean attempt() throws InterruptedException {
        try {
            work();
            return true;
        } catch (InterruptException e) {
            throw e;
        } catch (RuntimeException e) {
            stage.failed(client, e);
            return false;
        }
    }

    /** A record to send. Its transaction and source are zero if it has none. */
    record Draft(int partition, int key, int bytes, long transaction, long source, long dueUs) {
        static Draft small(int partition, long dueUs) {
            return new Draft(partition, 0, SMALL_BYTES, 0, 0, dueUs);
        }
    }

    /** Sends a record and records its answer. Returns its ID. */
    final long send(Producer<byte[], byte[]> producer, Draft draft) {
        long id = client.id(++records);

        long calledUs = Clock.nowUs();
        producer.send(record(id, draft), (metadata, error) -> {
            long offset = error == null ? metadata.offset() : -1;
            stage.events.accept(new Sent(
                    draft.partition(),
                    id,
                    draft.transaction(),
                    draft.bytes(),
                    error == null,
                    offset,
                    draft.dueUs(),
                    Clock.nowUs()));
            // A direct producer expects refusals, and a transaction's errors are judged at its end.
            if (error != null
                    && !timedOut(error, calledUs)
                    && draft.transaction() == 0
                    && client.site().isEmpty()) {
                stage.failed(client, error);
            }
        });
        return id;
    }

    /** A batch whose time runs out just as it is refused fails with that refusal, which the client would have retried. */
    private static boolean timedOut(Exception error, long calledUs) {
        return error instanceof TimeoutException
                || (error instanceof RetriableException && Clock.nowUs() - calledUs >= DELIVERY_TIMEOUT_US);
    }

    private ProducerRecord<byte[], byte[]> record(long id, Draft draft) {
        TopicPartition to = stage.layout.name(draft.partition());
        byte[] value = Payload.of(id, draft.transaction(), draft.source(), draft.bytes());
        if (!stage.layout.compacted(stage.layout.topicOf(draft.partition()))) {
            return new ProducerRecord<>(to.topic(), to.partition(), Traffic.keyBytes(draft.key()), value);
        }
        // Keys go out of use, or later writes would cover up whatever went wrong with them.
        SplittableRandom random = new SplittableRandom(~id);
        int key = (int) (draft.dueUs() / Clock.SECOND_US) + random.nextInt(KEY_LIFE_S);
        boolean tombstone = random.nextInt(4) == 0;
        stage.events.accept(new Keyed(draft.partition(), id, key, tombstone));
        var record = new ProducerRecord<>(to.topic(), to.partition(), Traffic.keyBytes(key), tombstone ? null : value);
        if (tombstone) {
            record.headers().add(Payload.TOMBSTONE_HEADER, value);
        }
        return record;
    }

    final void awaitMetadata(Producer<byte[], byte[]> producer, IntStream topics) {
        topics.distinct().forEach(topic -> producer.partitionsFor(stage.layout.topicName(topic)));
    }
}
