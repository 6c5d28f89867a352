package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import java.lang.reflect.Field;
import java.time.Duration;
import java.util.Map;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.Producer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.errors.TimeoutException;

/** A stock transactional producer, with the error handling that Kafka's manual asks of applications. */
abstract class TransactionalWorker extends Worker {
    private int transactions;
    private int records;

    /** The sends of one transaction. */
    interface Body {
        void fill(long transaction) throws InterruptedException;
    }

    TransactionalWorker(Stage stage, Client client) {
        super(stage, client);
    }

    final KafkaProducer<byte[], byte[]> connect() {
        var producer = stage.producer(
                client,
                Map.of("transactional.id", stage.layout.kafkaName(client), "compression.type", Traffic.codec(client)));
        try {
            if (client.usesFirstTransactionProtocol()) {
                keepToFirstProtocol(producer);
            }
            retryTimeouts(producer::initTransactions);
            return producer;
        } catch (RuntimeException e) {
            producer.close(Duration.ZERO);
            throw e;
        }
    }

    /**
     * No setting chooses the protocol: the client takes up the second when it learns that the cluster
     * has it. Told that it has already seen the newest features, it acts as on an older cluster.
     */
    static void keepToFirstProtocol(KafkaProducer<?, ?> producer) {
        try {
            Field manager = KafkaProducer.class.getDeclaredField("transactionManager");
            Field featuresSeen = manager.getType().getDeclaredField("latestFinalizedFeaturesEpoch");
            manager.setAccessible(true);
            featuresSeen.setAccessible(true);
            featuresSeen.setLong(manager.get(producer), Long.MAX_VALUE);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("This Kafka client cannot be kept to the first protocol", e);
        }
    }

    final void add(Producer<byte[], byte[]> producer, int partition, long transaction, long source) {
        send(producer, new Draft(partition, 0, SMALL_BYTES, transaction, source, Clock.nowUs()));
        records++;
    }

    /** Runs and records one transaction, and returns whether it committed. */
    final boolean transact(Producer<byte[], byte[]> producer, boolean commit, Body body) throws InterruptedException {
        long transaction = client.id(++transactions);
        long beganUs = Clock.nowUs();
        long endingUs = 0;
        Outcome outcome = Outcome.ABORTED;
        String error = "";
        records = 0;
        try {
            producer.beginTransaction();
            body.fill(transaction);
            if (commit) {
                endingUs = Clock.nowUs();
                outcome = Outcome.UNKNOWN;
                retryTimeouts(producer::commitTransaction);
                outcome = Outcome.COMMITTED;
            } else {
                producer.flush();
                endingUs = Clock.nowUs();
                retryTimeouts(producer::abortTransaction);
            }
        } catch (KafkaException e) {
            error = e + (e.getCause() == null ? "" : ", caused by " + e.getCause());
            if (e instanceof TimeoutException && endingUs != 0) {
                // The load has stopped, and the end of the transaction is still unanswered.
                throw e;
            }
            endingUs = endingUs == 0 ? Clock.nowUs() : endingUs;
            // If the error was fatal, this throws as well.
            retryTimeouts(producer::abortTransaction);
            outcome = outcome == Outcome.UNKNOWN ? Outcome.REFUSED : outcome;
        } finally {
            stage.events.accept(new Ended(transaction, records, outcome, beganUs, endingUs, Clock.nowUs(), error));
        }
        return outcome == Outcome.COMMITTED;
    }

    /** After a timeout the outcome is unknown, and the only safe move is the same call again. */
    final void retryTimeouts(Runnable call) {
        while (true) {
            try {
                call.run();
                return;
            } catch (TimeoutException e) {
                if (!stage.producing) {
                    throw e;
                }
            }
        }
    }
}
