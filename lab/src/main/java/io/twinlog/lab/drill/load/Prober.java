package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import java.util.Arrays;
import java.util.Map;

/** A long-lived stock producer that writes to each of its partitions around flips. */
final class Prober extends Worker {
    /** Between flips it writes once in a while, so that Kafka's client keeps its metadata. */
    private static final long IDLE_PERIOD_US = 120 * Clock.SECOND_US;
    /** Only the answers to its writes can lead it to the standby, and that takes three or four. */
    private static final long CALLED_PERIOD_US = 3 * Clock.SECOND_US;

    private final int[] topics;

    Prober(Stage stage, Client client, int[] topics) {
        super(stage, client);
        this.topics = topics.clone();
    }

    @Override
    void work() throws InterruptedException {
        // Kafka sets a whole batch aside for each partition, however small the record.
        var producer = stage.producer(client, Map.of("batch.size", 2_048));
        try {
            awaitMetadata(producer, Arrays.stream(topics));
            ready = true;
            long idleUs = stage.layout.profile().calledClients() ? CALLED_PERIOD_US : IDLE_PERIOD_US;
            long lastUs = 0;
            for (long dueUs = Clock.nowUs();
                    stage.producing;
                    dueUs += stage.layout.profile().probeMs() * 1_000L) {
                Clock.sleepUntil(dueUs);
                if (stage.probing || dueUs - lastUs > idleUs) {
                    long sentUs = dueUs;
                    Arrays.stream(topics)
                            .flatMap(stage.layout::partitionsOf)
                            .forEach(partition -> send(producer, Draft.small(partition, sentUs)));
                    lastUs = dueUs;
                }
            }
        } finally {
            producer.close(CLOSE_LIMIT);
        }
    }
}
