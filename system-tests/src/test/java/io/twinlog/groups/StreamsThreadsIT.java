package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.serialization.Serdes;
import org.apache.kafka.streams.KafkaStreams;
import org.apache.kafka.streams.StreamsBuilder;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.errors.StreamsUncaughtExceptionHandler.StreamThreadExceptionResponse;
import org.apache.kafka.streams.kstream.Consumed;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A thread that learns of its dismissal from its producer and its heartbeat at once dies. Many threads make that likely. */
class StreamsThreadsIT {
    private static final int THREADS = 32;
    private static final String BUSY = "busy";
    private static final String IDLE = "idle";

    private final List<Throwable> failures = new CopyOnWriteArrayList<>();
    private final AtomicInteger round = new AtomicInteger();

    @Test
    @Timeout(300)
    void everyThreadSurvivesAFailoverAndAnIdleOneJoinsAgain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(
                dir.resolve("sandbox"), SandboxOptions.asynchronous().brokers(1).combined())) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients west = Clients.direct(sandbox, WEST);
            Clients following = Clients.following(sandbox);
            east.admin(admin -> admin.createTopics(Stream.of(BUSY, BUSY + "-out", IDLE, IDLE + "-out")
                            .map(name -> new NewTopic(name, name.startsWith(BUSY) ? THREADS : 1, (short) 1))
                            .toList())
                    .all());
            var quiet = new TopicPartition(IDLE, 0);
            east.produce(quiet, 1);
            List<KafkaStreams> streams = new ArrayList<>(List.of(copy(following, IDLE, 0, dir)));
            IntStream.range(0, THREADS).forEach(instance -> streams.add(copy(following, BUSY, instance, dir)));
            try (Application input = input(following)) {
                awaitMembers(east, BUSY, THREADS);
                awaitProgress(east, input);
                west.awaitOffset(IDLE, quiet, 1);
                sandbox.awaitPromotable(WEST);

                sandbox.kill(EAST);
                sandbox.twinlog(WEST, "failover");

                awaitMembers(west, BUSY, THREADS);
                awaitMembers(west, IDLE, 1);
                awaitProgress(west, input);
            } finally {
                streams.forEach(application -> application.close(Duration.ZERO));
                streams.forEach(application -> application.close(Duration.ofSeconds(10)));
            }
        }
    }

    private void awaitMembers(Clients cluster, String group, int count) {
        soon().failFast(() -> assertThat(failures).isEmpty())
                .ignoreExceptions()
                .until(() -> cluster
                                .admin(admin -> admin.describeStreamsGroups(List.of(group))
                                        .describedGroups()
                                        .get(group))
                                .members()
                                .stream()
                                .filter(member ->
                                        !member.assignment().activeTasks().isEmpty())
                                .count()
                        == count);
    }

    /** Waits until a record that is sent from now on has been copied from every partition. */
    private void awaitProgress(Clients cluster, Application input) {
        int from = round.get();
        soon().until(() -> {
            input.checkAlive();
            assertThat(failures).isEmpty();
            return cluster.readAll(BUSY + "-out").stream()
                            .filter(copy -> Integer.parseInt(copy.value()) > from)
                            .map(ConsumerRecord::key)
                            .distinct()
                            .count()
                    == THREADS;
        });
    }

    private Application input(Clients clients) {
        Application input = new Application() {
            @Override
            void work() throws InterruptedException {
                try (KafkaProducer<String, String> producer = clients.producer()) {
                    while (!isClosing()) {
                        String value = String.valueOf(round.incrementAndGet());
                        for (int partition = 0; partition < THREADS; partition++) {
                            producer.send(new ProducerRecord<>(BUSY, partition, String.valueOf(partition), value));
                        }
                        Thread.sleep(50);
                    }
                }
            }
        };
        input.start();
        return input;
    }

    private KafkaStreams copy(Clients clients, String topic, int instance, Path dir) {
        // Spreads the consumers' return over the default range of backoffs, around that of the producers.
        String backoffMs = String.valueOf(100 + 900 * instance / THREADS);
        StreamsBuilder builder = new StreamsBuilder();
        builder.stream(topic, Consumed.with(Serdes.String(), Serdes.String())).to(topic + "-out");
        KafkaStreams application = new KafkaStreams(
                builder.build(),
                new StreamsConfig(clients.settings(
                        "application.id",
                        topic,
                        "group.protocol",
                        "streams",
                        "processing.guarantee",
                        StreamsConfig.EXACTLY_ONCE_V2,
                        "main.consumer.retry.backoff.ms",
                        backoffMs,
                        "main.consumer.reconnect.backoff.ms",
                        backoffMs,
                        "state.dir",
                        dir.resolve(topic + instance).toString())));
        application.setUncaughtExceptionHandler(failure -> {
            failures.add(failure);
            return StreamThreadExceptionResponse.SHUTDOWN_CLIENT;
        });
        application.start();
        return application;
    }
}
