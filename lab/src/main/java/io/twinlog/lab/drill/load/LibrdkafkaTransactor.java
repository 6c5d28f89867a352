package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Ended;
import io.twinlog.lab.drill.record.Event.Outcome;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.errors.ProducerFencedException;

/** A librdkafka producer that moves "money" across ledger partitions, and commits a consumer's offsets in each transaction. */
final class LibrdkafkaTransactor extends Worker {
    private static final int LEGS = 12;

    private final SplittableRandom random;
    private final BlockingQueue<String[]> endings = new LinkedBlockingQueue<>();
    private int transactions;
    private int records;

    LibrdkafkaTransactor(Stage stage, Client client) {
        super(stage, client);
        random = stage.random(client);
    }

    @Override
    void work() throws InterruptedException {
        try (Librdkafka producer = new Librdkafka(stage, client, "transactor", this::heard)) {
            producer.tell(stage.layout.topicName(Layout.INPUT_TOPIC));
            while (stage.producing) {
                transact(producer);
            }
            producer.finish();
        }
    }

    /** Its legs go to two partitions, so that each has several batches under way. */
    private void transact(Librdkafka producer) throws InterruptedException {
        int[] ledgers = Arrays.stream(stage.layout.ledgerTopics())
                .flatMap(stage.layout::partitionsOf)
                .toArray();
        int first = random.nextInt(ledgers.length);
        long transaction = client.id(++transactions);
        long beganUs = Clock.nowUs();
        for (int leg = 0; leg < LEGS; leg++) {
            producer.send(ledgers[(first + leg % 2) % ledgers.length], client.id(++records), transaction);
            TimeUnit.MILLISECONDS.sleep(
                    random.nextInt(2 * stage.layout.profile().transactionMs() / LEGS + 1));
        }
        long endingUs = Clock.nowUs();
        producer.tell("commit");
        String[] ending = null;
        while (ending == null) {
            boolean running = producer.isRunning();
            ending = endings.poll(1, TimeUnit.SECONDS);
            if (ending == null && !running) {
                ending = new String[] {"ended", "UNKNOWN", "exit"};
            }
        }
        Outcome outcome = Outcome.valueOf(ending[1]);
        String error = String.join(" ", Arrays.copyOfRange(ending, 2, ending.length));
        stage.events.accept(new Ended(transaction, LEGS, outcome, beganUs, endingUs, Clock.nowUs(), error));
        if (outcome == Outcome.UNKNOWN) {
            throw ending[2].equals("_FENCED")
                    ? new ProducerFencedException(ending[2])
                    : new IllegalStateException(ending[2]);
        }
        ready |= outcome == Outcome.COMMITTED;
    }

    private void heard(String[] words) {
        if (words[0].equals("ended")) {
            endings.add(words);
        } else {
            stage.events.accept(Librdkafka.sent(words));
        }
    }
}
