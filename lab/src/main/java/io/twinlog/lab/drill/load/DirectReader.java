package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Event.Stopped;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.OffsetOutOfRangeException;
import org.apache.kafka.common.TopicPartition;

/** A stock consumer of one cluster's own copy: a watcher during the run, or a scanner after it. */
final class DirectReader extends Worker {

    private final List<TopicPartition> partitions;

    DirectReader(Stage stage, Client client, int[] topics) {
        super(stage, client);
        partitions = Arrays.stream(topics)
                .flatMap(stage.layout::partitionsOf)
                .mapToObj(stage.layout::name)
                .toList();
    }

    @Override
    void work() {
        boolean committed = client.role() != Role.WATCHER && client.role() != Role.SCANNER;
        boolean afterReplay = client.role() == Role.REPLAY_SCANNER;
        try (var consumer = stage.consumer(
                client,
                Map.of(
                        "isolation.level",
                        committed ? "read_committed" : "read_uncommitted",
                        "auto.offset.reset",
                        "none",
                        "max.poll.records",
                        10_000,
                        "receive.buffer.bytes",
                        -1,
                        "request.timeout.ms",
                        5_000))) {
            consumer.assign(partitions);
            partitions.forEach(partition ->
                    consumer.seek(partition, afterReplay ? stage.finalEnds.join()[stage.layout.number(partition)] : 0));
            ready = true;
            Drain drain = new Drain(stage.layout, consumer, afterReplay ? stage.replayEnds : stage.finalEnds);
            while (!drain.over()) {
                try {
                    drain.poll().forEach(record -> stage.events.accept(stage.read(client, record)));
                } catch (OffsetOutOfRangeException e) {
                    Resets.reposition(stage, client, consumer, e);
                }
            }
            for (TopicPartition partition : partitions) {
                stage.events.accept(new Stopped(
                        stage.layout.number(partition), client, drain.position(partition), drain.end(partition)));
            }
        }
    }
}
