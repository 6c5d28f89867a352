package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.PrintingExporter.EXPORTED;
import static io.twinlog.system.clients.Wire.get;
import static io.twinlog.system.clients.Worker.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.PlugIns;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Worker.Kind;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.types.RawTaggedField;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * The standby calls Java clients out of a silent region. Their timeouts are an hour, so nothing else could move them, and no
 * step is timed. East has an operator's telemetry plug-in. With one broker a side, no consumer has an idle socket that it could prefer to its door. With -Dsecured=true they use TLS and SASL.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CalledClientsIT {
    private static final Duration LIMIT = Duration.ofSeconds(150);
    static final String HOLD = "silent.region.hold.ms";
    static final String CONSUMERS = "silent.region.consumers";
    private static final Duration LONGEST_HOLD = Duration.ofSeconds(60);
    private static final int HOUR = 3_600_000;
    private static final int PARTITIONS = 2;

    private final List<Worker> workers = new ArrayList<>();
    private Sandbox sandbox;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir, @TempDir Path libs) throws IOException {
        SandboxOptions options = new SandboxOptions()
                .brokers(1)
                .combined()
                .agentSetting(HOLD, "5000")
                .kafkaLibs(EAST, PlugIns.besideKafka(PrintingExporter.class, libs))
                .setting(EAST, "metric.reporters", PrintingExporter.class.getName());
        sandbox = Sandbox.up(dir, Boolean.getBoolean("secured") ? options.secured() : options);
        sandbox.twinlog(EAST, "link", "alter", "--degrade-after", "never");
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            get(admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1)))
                    .all());
        }
        Brokers.awaitTopic(sandbox, EAST, TOPIC);
        workers.add(start("payments", Kind.IDEMPOTENT));
        workers.add(start("transfers", Kind.TRANSACTIONAL));
    }

    @AfterAll
    void stop() {
        workers.forEach(Worker::stop);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(-1)
    void aBrokerKeepsNoPaddedGreeting() {
        var padded = new ApiVersionsRequestData()
                .setClientSoftwareName("apache-kafka-java")
                .setClientSoftwareVersion("4.4.0");
        padded.unknownTaggedFields().add(new RawTaggedField(1000, new byte[10 << 20]));
        Endpoint broker = Endpoint.parse(sandbox.east().clients());
        Dialer dialer = Dialer.of(() -> sandbox.clientSettings(sandbox.east().clients()));

        // Together they are more than its heap.
        for (int sent = 0; sent < 80; sent++) {
            try (KafkaConnection connection = KafkaConnection.open(broker, dialer, LIMIT)) {
                connection.exchange(new ApiVersionsRequest(padded, ApiKeys.API_VERSIONS.latestVersion()), LIMIT);
            }
        }

        assertThat(log(EAST)).doesNotContain("OutOfMemoryError");
    }

    @Test
    @Order(0)
    void withoutItsSettingNoConsumerIsLured() {
        Worker measuring = start("measuring", Kind.MEASURING);
        awaitCallable(WEST, workers.size());

        // Each write lingers for 50 ms. A consumer would have been lured by then.
        awaitSteps(measuring, 1);
        awaitSteps(workers.get(0), 240);

        awaitSteps(measuring, 20);
        assertThat(callable(sandbox, WEST)).isLessThanOrEqualTo(workers.size());
        measuring.stop();
        awaitClosed(measuring, LIMIT);
    }

    @Test
    @Order(1)
    void aClientThatHoldsItsSocketsClosesWithoutWaitingForTheKeepersTimer() {
        Stream.of(EAST, WEST).forEach(cluster -> set(cluster, CONSUMERS, true));
        awaitSteps(workers.get(0), 120);
        workers.add(start("classic", Kind.CLASSIC));
        workers.add(start("consumer", Kind.CONSUMER));
        List<Worker> closing = List.of(start("closing", Kind.IDEMPOTENT), start("leaving", Kind.CONSUMER));
        awaitCallable(WEST, workers.size() + closing.size());
        set(WEST, HOLD, LONGEST_HOLD.toMillis());
        awaitSteps(workers.get(0), 60);

        closing.forEach(Worker::stop);

        // The consumer would give up waiting after 30 s.
        closing.forEach(worker -> awaitClosed(worker, LONGEST_HOLD.minusSeconds(35)));
        set(WEST, HOLD, 5_000);
    }

    /** A running broker reads it every two seconds. */
    private void set(String cluster, String name, Object value) {
        Path file = Path.of(sandbox.cluster(cluster).brokers().get(0).dir(), "twinlog.properties");
        try {
            Files.writeString(file, "%n%s=%s%n".formatted(name, value), StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Test
    @Order(2)
    void aSwitchoverCallsNobodyAndTheNextStandbyTakesTheSockets() {
        sandbox.awaitProtected(WEST);

        sandbox.twinlog(WEST, "switchover");

        awaitProgress();
        awaitCallable(EAST, workers.size());
        assertThat(log(WEST)).doesNotContain("out of the silent cluster");
        assertThat(workers).allMatch(worker -> worker.errors.isEmpty());
    }

    @Test
    @Order(3)
    void everyClientLeavesASilentRegionAlsoAfterAPauseAndStoresEachRecordOnce() {
        Worker resting = start("resting", Kind.IDEMPOTENT);
        workers.add(0, resting);
        sandbox.awaitProtected(EAST);
        // The last lure must be over, or its client would be asking the writer for metadata.
        awaitProgress();
        awaitCallable(EAST, workers.size());
        CompletableFuture<Void> failedOver = new CompletableFuture<>();
        resting.pauseUntil(failedOver);
        // Each lingers for 50 ms, so this outlasts the hold. A producer that was let go now could not be lured again.
        awaitSteps(workers.get(1), 140);
        awaitCallable(EAST, workers.size());
        sandbox.blackOut(WEST);
        // A consumer that was held up until the knock would find its dead socket idle.
        workers.stream().filter(worker -> worker.polls.get() > 0).forEach(consumer -> {
            int goal = consumer.polls.get() + 10;
            Await.until(LIMIT, () -> consumer.polls.get() >= goal, () -> consumer.name + " does not poll");
        });

        sandbox.twinlog(EAST, "failover");

        failedOver.complete(null);
        awaitProgress();
        List<Worker> writers = workers.subList(0, 3);
        writers.forEach(Worker::stop);
        writers.forEach(writer -> awaitClosed(writer, LIMIT));
        for (Worker writer : writers) {
            List<String> expected = IntStream.range(0, writer.steps.get())
                    .boxed()
                    .sorted(Comparator.comparing(step -> step % PARTITIONS))
                    .map(step -> writer.name + " " + step)
                    .toList();
            // The last commit's markers may still be on their way.
            Await.within(LIMIT, () -> stored(writer).size() >= expected.size());
            assertThat(stored(writer)).isEqualTo(expected);
        }
    }

    @Test
    @Order(4)
    void anOperatorsSubscriptionTakesThePlaceOfTwinlogs() {
        var subscription = new ConfigResource(ConfigResource.Type.CLIENT_METRICS, "watched");
        List<AlterConfigOp> settings =
                Map.of("metrics", "*", "interval.ms", "1000", "match", "client_id=watched").entrySet().stream()
                        .map(one -> new AlterConfigOp(
                                new ConfigEntry(one.getKey(), one.getValue()), AlterConfigOp.OpType.SET))
                        .toList();
        Map<String, Object> onlyEast = sandbox.clientSettings(sandbox.east().clients());
        Worker watched = new Worker("watched", Kind.IDEMPOTENT, PARTITIONS, onlyEast);
        Worker other = new Worker("other", Kind.IDEMPOTENT, PARTITIONS, onlyEast);
        workers.addAll(List.of(watched, other));
        awaitSteps(watched, 20);

        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            get(admin.incrementalAlterConfigs(Map.of(subscription, settings)).all());
        }

        Await.until(LIMIT, () -> log(EAST).contains(EXPORTED + "watched"), () -> "the plug-in got no metrics");
        awaitSteps(other, 60);
        assertThat(log(EAST)).doesNotContain(EXPORTED + "other");
    }

    private List<String> stored(Worker writer) {
        return Stored.readAll(sandbox.clientSettings(sandbox.east().direct()), TOPIC).stream()
                .sorted(Comparator.comparing(Stored::partition))
                .map(Stored::value)
                .filter(value -> value.startsWith(writer.name))
                .toList();
    }

    private String log(String cluster) {
        try {
            return Files.readString(sandbox.cluster(cluster).brokers().get(0).output());
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void awaitClosed(Worker worker, Duration limit) {
        Await.until(limit, worker.ended::isDone, () -> "close() of " + worker.name + " still waits");
        worker.ended.join();
    }

    private void awaitCallable(String standby, int clients) {
        Await.until(
                LIMIT,
                Duration.ofSeconds(1),
                () -> callable(sandbox, standby) >= clients,
                () -> "only " + callable(sandbox, standby) + " of " + clients + " clients could be called");
    }

    static int callable(Sandbox sandbox, String standby) {
        return sandbox.run(standby, "status")
                .json()
                .findPath("callable_clients")
                .asInt();
    }

    private void awaitProgress() {
        workers.forEach(worker -> awaitSteps(worker, 20));
    }

    static void awaitSteps(Worker worker, int steps) {
        int goal = worker.steps.get() + steps;
        Await.until(LIMIT, () -> worker.steps.get() >= goal || worker.ended.isDone(), () -> worker.name + " is stuck");
        assertThat(worker.ended).isNotDone();
    }

    private Worker start(String name, Kind kind) {
        Map<String, Object> settings = new HashMap<>(sandbox.clientSettings(sandbox.clients()));
        Stream.of(
                        "request.timeout.ms",
                        "max.block.ms",
                        "metadata.max.age.ms",
                        "metadata.recovery.rebootstrap.trigger.ms",
                        "socket.connection.setup.timeout.ms",
                        "socket.connection.setup.timeout.max.ms")
                .forEach(timeout -> settings.put(timeout, HOUR));
        settings.putAll(Map.of("delivery.timeout.ms", 2 * HOUR, "enable.auto.commit", false));
        return new Worker(name, kind, PARTITIONS, settings);
    }
}
