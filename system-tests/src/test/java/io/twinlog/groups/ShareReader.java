package io.twinlog.groups;

import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.apache.kafka.clients.consumer.KafkaShareConsumer;
import org.apache.kafka.common.serialization.StringDeserializer;

/** A share consumer with default settings, which can be made to stop polling. */
final class ShareReader extends Application {
    private final Clients clients;
    private final String group;
    private final String topic;
    private final List<Long> read = new CopyOnWriteArrayList<>();
    private final Set<Long> readElsewhere = ConcurrentHashMap.newKeySet();
    private volatile boolean held;

    ShareReader(Clients clients, String group, String topic) {
        this.clients = clients;
        this.group = group;
        this.topic = topic;
        start();
    }

    /** The offsets that it was given in the first partition, in order. */
    List<Long> read() {
        checkAlive();
        return List.copyOf(read);
    }

    Set<Long> readElsewhere() {
        return Set.copyOf(readElsewhere);
    }

    void hold(boolean still) {
        held = still;
    }

    @Override
    void work() throws InterruptedException {
        try (var consumer = new KafkaShareConsumer<>(
                clients.settings("group.id", group), new StringDeserializer(), new StringDeserializer())) {
            consumer.subscribe(List.of(topic));
            while (!isClosing()) {
                if (held) {
                    Thread.sleep(20);
                } else {
                    consumer.poll(Duration.ofMillis(50))
                            .forEach(record -> (record.partition() == 0 ? read : readElsewhere).add(record.offset()));
                }
            }
        }
    }
}
