package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Layout;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Failed;
import io.twinlog.lab.drill.record.Event.Read;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.apache.kafka.common.serialization.ByteArraySerializer;

/** What all clients of one load process share. */
final class Stage {
    /** The documented settings for leaving a silent region. */
    static final Map<String, Object> TUNED = Map.of(
            "request.timeout.ms",
            5_000,
            "socket.connection.setup.timeout.ms",
            3_000,
            "metadata.recovery.rebootstrap.trigger.ms",
            2_000);

    private static final int CALLS_NAMED = 10;

    final Layout layout;
    volatile Bootstraps addresses;
    final Consumer<Event> events;
    volatile boolean producing = true;
    volatile boolean probing;

    /** The writer's log ends once the sources have stopped, and once the pipeline has too. */
    final CompletableFuture<long[]> inputEnds = new CompletableFuture<>();

    final CompletableFuture<long[]> finalEnds = new CompletableFuture<>();

    /** Those after the replay. */
    final CompletableFuture<long[]> replayEnds = new CompletableFuture<>();

    private final long seed;

    Stage(Layout layout, Bootstraps addresses, long seed, Consumer<Event> events) {
        this.layout = layout;
        this.addresses = addresses;
        this.seed = seed;
        this.events = events;
    }

    SplittableRandom random(Client client) {
        return new SplittableRandom(seed * 1_000_003 + client.code());
    }

    /** For an admin client or a light one, which no standby calls. */
    Map<String, Object> settings(Client client) {
        return settings(client, layout.profile().tunedClients());
    }

    private Map<String, Object> stockSettings(Client client, boolean kindIsCalled) {
        boolean called = kindIsCalled && client.site().isEmpty();
        return settings(client, layout.profile().tunedClients() && !called);
    }

    private Map<String, Object> settings(Client client, boolean tuned) {
        Map<String, Object> settings =
                addresses.settingsFor(client.site().map(addresses::direct).orElse(addresses.clients()));
        settings.put("client.id", layout.kafkaName(client));
        if (tuned) {
            TUNED.forEach(settings::putIfAbsent);
        }
        return settings;
    }

    KafkaProducer<byte[], byte[]> producer(Client client, Map<String, Object> more) {
        Map<String, Object> settings = stockSettings(client, layout.profile().calledClients());
        settings.putAll(more);
        return new KafkaProducer<>(settings, new ByteArraySerializer(), new MetadataCounter(client, events));
    }

    KafkaConsumer<byte[], byte[]> consumer(Client client, Map<String, Object> more) {
        Map<String, Object> settings = stockSettings(client, layout.profile().calledConsumers());
        settings.putAll(Map.of(
                "enable.auto.commit", false, "auto.offset.reset", "earliest", "allow.auto.create.topics", false));
        settings.putAll(more);
        return new KafkaConsumer<>(settings, new ByteArrayDeserializer(), new MetadataCounter(client, events));
    }

    Read read(Client reader, ConsumerRecord<byte[], byte[]> record) {
        return Payload.read(
                layout.number(record.topic(), record.partition()),
                reader,
                record.offset(),
                record.leaderEpoch().orElse(-1),
                Payload.within(
                        record.value() == null ? null : ByteBuffer.wrap(record.value()),
                        record.headers().toArray()));
    }

    void failed(Client client, Throwable error) {
        Throwable root = error;
        while (root.getCause() != null) {
            root = root.getCause();
        }
        String calls = Arrays.stream(error.getStackTrace())
                .limit(CALLS_NAMED)
                .map(StackTraceElement::getMethodName)
                .collect(Collectors.joining(" < "));
        events.accept(new Failed(
                client, error + (root == error ? "" : ", caused by " + root) + ", in " + calls, Clock.nowUs()));
    }
}
