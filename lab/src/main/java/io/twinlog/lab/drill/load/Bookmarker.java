package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Committed;
import io.twinlog.lab.drill.record.Event.Fetched;
import io.twinlog.lab.drill.record.Event.Unanswered;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;

/**
 * Reads one group's offsets over and over. The committing one also raises a counter in each partition in turn, and reads before
 * each commit, so that it does not write over a loss unseen. The counter is the metadata of offset 0, which no cut clamps.
 */
final class Bookmarker extends Worker {
    private static final Client GROUP = new Client(Role.BOOKMARKER, 0);
    private static final int MOST_PARTITIONS = 8;
    private static final long PERIOD_MS = 20;

    /** Shorter than a lease, so that a commit is not retried into the new writer. */
    private static final Duration CALL_LIMIT = Duration.ofSeconds(2);

    private final List<TopicPartition> partitions;
    private long counter;

    private Bookmarker(Stage stage, Client client) {
        super(stage, client);
        partitions = stage.layout
                .partitionsOf(Layout.DIRECT_TOPIC)
                .limit(MOST_PARTITIONS)
                .mapToObj(stage.layout::name)
                .toList();
    }

    static Bookmarker committing(Stage stage) {
        return new Bookmarker(stage, GROUP);
    }

    /** It can be shown a commit whose own answer is still held. */
    static Bookmarker watching(Stage stage) {
        return new Bookmarker(stage, new Client(Role.BOOKMARKER, 1));
    }

    @Override
    void work() throws InterruptedException {
        try (var consumer = stage.consumer(
                client, Map.of("group.id", stage.layout.kafkaName(GROUP), "group.protocol", "classic"))) {
            while (fetch(consumer)) {
                ready = true;
                if (client.equals(GROUP)) {
                    commit(consumer);
                }
                TimeUnit.MILLISECONDS.sleep(PERIOD_MS);
            }
        }
    }

    /** A repeated call may be given the answer to an earlier one's request, so the time of the first counts. */
    private boolean fetch(Consumer<byte[], byte[]> consumer) {
        long sentUs = Clock.nowUs();
        while (stage.producing) {
            try {
                var found = consumer.committed(Set.copyOf(partitions), CALL_LIMIT);
                for (TopicPartition partition : partitions) {
                    OffsetAndMetadata mark = found.get(partition);
                    long shown = mark == null || mark.metadata().isEmpty() ? 0 : Long.parseLong(mark.metadata());
                    stage.events.accept(
                            new Fetched(stage.layout.number(partition), GROUP, shown, sentUs, Clock.nowUs()));
                }
                return true;
            } catch (TimeoutException e) {
                // The coordinator is away; ask again.
            }
        }
        return false;
    }

    private void commit(Consumer<byte[], byte[]> consumer) {
        counter++;
        TopicPartition partition = partitions.get((int) (counter % partitions.size()));
        int number = stage.layout.number(partition);
        long sentUs = Clock.nowUs();
        try {
            consumer.commitSync(Map.of(partition, new OffsetAndMetadata(0, Long.toString(counter))), CALL_LIMIT);
            stage.events.accept(new Committed(number, GROUP, counter, sentUs, Clock.nowUs()));
        } catch (TimeoutException e) {
            stage.events.accept(new Unanswered(number, GROUP, counter, Clock.nowUs()));
        }
    }
}
