package io.twinlog.system.clients;

import io.twinlog.lab.sandbox.Sandbox;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.serialization.StringSerializer;

/** Stock transactional producers on a sandbox's following listeners. */
final class Transactors implements AutoCloseable {
    private static final int MOST_ABORTS = 2;

    private final Sandbox sandbox;
    private final Map<String, Object> more;
    private final List<KafkaProducer<String, String>> all = new ArrayList<>();

    Transactors(Sandbox sandbox) {
        this(sandbox, Map.of());
    }

    Transactors(Sandbox sandbox, Map<String, Object> more) {
        this.sandbox = sandbox;
        this.more = more;
    }

    KafkaProducer<String, String> start(String transactionalId, int protocol) throws ReflectiveOperationException {
        Map<String, Object> settings = new HashMap<>(sandbox.clientSettings(sandbox.clients()));
        settings.putAll(more);
        settings.put("transactional.id", transactionalId);
        var producer = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer());
        all.add(producer);
        if (protocol == 1) {
            // No setting chooses the protocol. A client that believes it knows the newest features never upgrades.
            Field manager = KafkaProducer.class.getDeclaredField("transactionManager");
            Field featuresSeen = manager.getType().getDeclaredField("latestFinalizedFeaturesEpoch");
            manager.setAccessible(true);
            featuresSeen.setAccessible(true);
            featuresSeen.setLong(manager.get(producer), Long.MAX_VALUE);
        }
        producer.initTransactions();
        return producer;
    }

    static void send(KafkaProducer<String, String> producer, String topic, String value) {
        try {
            producer.send(new ProducerRecord<>(topic, value)).get();
        } catch (ExecutionException | InterruptedException e) {
            throw new KafkaException(e);
        }
    }

    static void commit(KafkaProducer<String, String> producer, String topic, String value) {
        producer.beginTransaction();
        send(producer, topic, value);
        producer.commitTransaction();
    }

    /** Aborts as often as docs/clients.md allows. */
    static void commitAfterFlip(KafkaProducer<String, String> producer, String topic, String value) {
        for (int aborts = 0; aborts < MOST_ABORTS; aborts++) {
            try {
                commit(producer, topic, value);
                return;
            } catch (KafkaException e) {
                producer.abortTransaction();
            }
        }
        commit(producer, topic, value);
    }

    @Override
    public void close() {
        all.forEach(producer -> producer.close(Duration.ZERO));
    }
}
