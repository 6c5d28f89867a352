package io.twinlog.lab.drill.load;

import io.twinlog.core.Refusal;
import io.twinlog.lab.drill.load.Share.Order;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.sandbox.Await;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;

/**
 * Keeps shards on separate machines in step, so that none takes the logs' ends while another still writes. They share
 * nothing but Kafka, so each commits its last order as one group's offset in a partition of its own.
 *
 * @param here this machine's shards
 */
record Meeting(Layout layout, List<Shard> here) {
    private static final Duration LIMIT = Duration.ofMinutes(10);

    /** Says that this machine has carried the order out, and returns once all have. */
    void after(Order order, Bootstraps addresses) {
        if (here.size() == all().size()) {
            return;
        }
        Map<String, Object> settings = addresses.settingsFor(addresses.clients());
        // Half of these addresses may be frozen.
        settings.putAll(Stage.TUNED);
        settings.putAll(Map.of("group.id", layout.profile().prefix() + "-shards", "enable.auto.commit", false));
        try (var group = new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new ByteArrayDeserializer())) {
            after(order, group, LIMIT);
        } catch (KafkaException e) {
            throw new Refusal("The shards could not tell each other of their end (" + e + "); see the brokers' logs.");
        }
    }

    void after(Order order, Consumer<?, ?> group, Duration limit) {
        group.commitSync(
                here.stream().collect(Collectors.toMap(this::place, shard -> new OffsetAndMetadata(order.ordinal()))),
                limit);
        Await.until(
                limit,
                () -> behind(order, group).isEmpty(),
                () -> "Shards " + behind(order, group) + " have not stopped writing; stop all shards together.");
    }

    private List<Integer> behind(Order order, Consumer<?, ?> group) {
        var done = group.committed(all().stream().map(this::place).collect(Collectors.toSet()));
        return all().stream()
                .filter(shard -> {
                    OffsetAndMetadata last = done.get(place(shard));
                    return last == null || last.offset() < order.ordinal();
                })
                .map(Shard::index)
                .toList();
    }

    private List<Shard> all() {
        return Shard.all(here.get(0).count());
    }

    private TopicPartition place(Shard shard) {
        return layout.name(shard.index());
    }
}
