package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static io.twinlog.system.clients.Worker.TOPIC;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.system.clients.Worker.Kind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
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
 * step is timed. With one broker a side, no consumer has an idle socket that it could prefer to its door. With -Dsecured=true they use TLS and SASL.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class CalledClientsIT {
    private static final Duration LIMIT = Duration.ofSeconds(150);
    private static final int HOUR = 3_600_000;
    private static final int PARTITIONS = 2;

    private final List<Worker> workers = new ArrayList<>();
    private Sandbox sandbox;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        SandboxOptions options =
                new SandboxOptions().brokers(1).combined().agentSetting("silent.region.hold.ms", "5000");
        sandbox = Sandbox.up(dir, Boolean.getBoolean("secured") ? options.secured() : options);
        sandbox.twinlog(EAST, "link", "alter", "--degrade-after", "never");
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            get(admin.createTopics(List.of(new NewTopic(TOPIC, PARTITIONS, (short) 1)))
                    .all());
        }
        Brokers.awaitTopic(sandbox, EAST, TOPIC);
        workers.add(start("payments", Kind.IDEMPOTENT));
        workers.add(start("transfers", Kind.TRANSACTIONAL));
        workers.add(start("classic", Kind.CLASSIC));
        workers.add(start("consumer", Kind.CONSUMER));
    }

    @AfterAll
    void stop() {
        workers.forEach(Worker::stop);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(1)
    void aProducerThatHoldsItsSocketsCanStillClose() {
        Worker closing = start("closing", Kind.IDEMPOTENT);
        awaitCallable(WEST, workers.size() + 1);

        closing.stop();

        awaitClosed(closing);
    }

    @Test
    @Order(2)
    void aSwitchoverCallsNobodyAndTheNextStandbyTakesTheSockets() throws IOException {
        sandbox.awaitProtected(WEST);

        sandbox.twinlog(WEST, "switchover");

        awaitProgress();
        awaitCallable(EAST, workers.size());
        for (var broker : sandbox.west().brokers()) {
            assertThat(Files.readString(Path.of(broker.dir(), "node.log"))).doesNotContain("out of the silent cluster");
        }
        assertThat(workers).allMatch(worker -> worker.errors.isEmpty());
    }

    @Test
    @Order(3)
    void everyClientLeavesASilentRegionAndStoresEachRecordOnce() {
        sandbox.awaitProtected(EAST);
        // The last lure must be over, or its client would be asking the writer for metadata.
        awaitProgress();
        awaitCallable(EAST, workers.size());
        sandbox.silence(WEST);

        sandbox.twinlog(EAST, "failover");

        awaitProgress();
        List<Worker> writers = workers.subList(0, 2);
        writers.forEach(Worker::stop);
        writers.forEach(CalledClientsIT::awaitClosed);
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

    private List<String> stored(Worker writer) {
        return Stored.readAll(sandbox.clientSettings(sandbox.east().direct()), TOPIC).stream()
                .sorted(Comparator.comparing(Stored::partition))
                .map(Stored::value)
                .filter(value -> value.startsWith(writer.name))
                .toList();
    }

    private static void awaitClosed(Worker worker) {
        Await.until(LIMIT, worker.ended::isDone, () -> "close() of " + worker.name + " still waits");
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
        for (Worker worker : workers) {
            int goal = worker.steps.get() + 20;
            Await.until(
                    LIMIT, () -> worker.steps.get() >= goal || worker.ended.isDone(), () -> worker.name + " is stuck");
            assertThat(worker.ended).isNotDone();
        }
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
