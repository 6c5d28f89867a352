package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Made;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/** Reads, writes a result of each input and, once those are acknowledged, commits: at least once, with no transaction. */
final class PlainPipeline extends Worker {
    private static final long PAUSE_MS = 50;

    PlainPipeline(Stage stage) {
        super(stage, new Client(Role.PLAIN_PIPELINE, 0));
    }

    @Override
    void work() throws InterruptedException {
        Layout layout = stage.layout;
        Client reader = new Client(Role.PLAIN_PIPELINE, 1);
        var producer = stage.producer(client, Map.of());
        try (var consumer = stage.consumer(
                reader, Map.of("group.id", layout.profile().prefix() + "-plain-pipeline", "max.poll.records", 5_000))) {
            consumer.subscribe(List.of(layout.topicName(Layout.INPUT_TOPIC)));
            Drain drain = new Drain(layout, consumer, stage.inputEnds);
            while (!drain.over()) {
                var inputs = drain.poll();
                ready |= !consumer.assignment().isEmpty();
                for (var input : inputs) {
                    int partition = layout.plainResultsTopic() * layout.width() + input.partition();
                    long result = send(producer, Draft.small(partition, Clock.nowUs()));
                    stage.events.accept(new Made(
                            partition, result, stage.read(client, input).id()));
                }
                producer.flush();
                if (!inputs.isEmpty()) {
                    // A refused commit only makes it read again.
                    consumer.commitAsync(inputs.nextOffsets(), (offsets, error) -> {});
                }
                TimeUnit.MILLISECONDS.sleep(PAUSE_MS);
            }
        } finally {
            producer.close(CLOSE_LIMIT);
        }
    }
}
