package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;

/** Moves "money" across ledger partitions. It always has a transaction open, and aborts one in ten. */
final class Transactor extends TransactionalWorker {
    private static final int MOST_LEGS = 5;

    private final SplittableRandom random;
    private final int[] topics;

    Transactor(Stage stage, Client client) {
        super(stage, client);
        random = stage.random(client);
        int[] ledgers = stage.layout.ledgerTopics();
        topics = new int[] {ledgers[client.index() % ledgers.length], ledgers[random.nextInt(ledgers.length)]};
    }

    @Override
    void work() throws InterruptedException {
        var producer = connect();
        try {
            awaitMetadata(producer, Arrays.stream(topics));
            awaitMetadata(producer, Arrays.stream(stage.layout.compactedTopics()));
            ready = true;
            while (stage.producing) {
                transact(producer, random.nextInt(10) != 0, transaction -> {
                    for (int legs = random.nextInt(1, MOST_LEGS); legs > 0; legs--) {
                        add(producer, anyPartition(), transaction, 0);
                    }
                    for (int topic : stage.layout.compactedTopics()) {
                        add(producer, partitionOf(topic), transaction, 0);
                    }
                    TimeUnit.MILLISECONDS.sleep(
                            random.nextInt(2 * stage.layout.profile().transactionMs() + 1));
                    add(producer, anyPartition(), transaction, 0);
                });
            }
        } finally {
            producer.close(CLOSE_LIMIT);
        }
    }

    private int anyPartition() {
        return partitionOf(topics[random.nextInt(topics.length)]);
    }

    private int partitionOf(int topic) {
        return topic * stage.layout.width() + random.nextInt(stage.layout.width());
    }
}
