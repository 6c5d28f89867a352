package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.Brokers;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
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
 * librdkafka clients that do nothing during a flip, so that no other request's error moves them. Each cluster has one
 * broker, with the same ID, so no coordinator's ID ever changes.
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class RestingLibrdkafkaIT {
    private static final String SOURCE = "source";
    private static final String SINK = "sink";
    private static final Duration LIMIT = Duration.ofSeconds(30);

    private Sandbox sandbox;
    private Process pipeline;

    @BeforeAll
    void switchOver(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        assumeTrue(Client.LIBRDKAFKA.isInstalled(), "run .ci/run once to install librdkafka");
        sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().brokers(1).combined().sameNodeIds());
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()));
                Wire east = new Wire(sandbox.east().direct())) {
            get(admin.createTopics(Stream.of(SOURCE, SINK)
                            .map(name -> new NewTopic(name, 1, (short) 1))
                            .toList())
                    .all());
            Stream.of(EAST, WEST)
                    .forEach(cluster ->
                            Stream.of(SOURCE, SINK).forEach(topic -> Brokers.awaitTopic(sandbox, cluster, topic)));
            east.produceUntilAnswered(SOURCE, 900_001, 0);
        }
        List<String> command = new ArrayList<>(Client.python("pipeline.py"));
        command.addAll(List.of(sandbox.clients(), SOURCE, SINK));
        pipeline = new ProcessBuilder(command)
                .redirectError(dir.resolve("pipeline.log").toFile())
                .start();
        assertThat(step("start")).as("the offset read").isEqualTo("0");
        assertThat(step("transact")).as("aborts").isEqualTo("0");
        sandbox.awaitPromotable(WEST);
        await("the warning of equal node IDs")
                .atMost(LIMIT.multipliedBy(2))
                .until(() -> sandbox.run(WEST, "check").stdout().contains("equal-node-ids"));
        sandbox.twinlog(WEST, "switchover");
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(pipeline)
                .ifPresent(process -> process.destroyForcibly().onExit().join());
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(1)
    void aConsumerWhoseFirstRequestFetchesOffsetsStartsToRead() throws IOException {
        assertThat(step("assign")).as("the offset read").isEqualTo("0");
    }

    @Test
    @Order(2)
    void aMemberLeavesTheOldWritersCoordinator() throws IOException {
        assertThat(step("ask")).as("the committed offset").isEqualTo("1");
    }

    @Test
    @Order(3)
    void andOneThatIsDead() throws IOException {
        assertThat(step("transact")).as("aborts after the switchover").isEqualTo("0");
        sandbox.awaitPromotable(EAST);
        sandbox.kill(WEST);
        sandbox.twinlog(EAST, "failover");

        assertThat(step("ask")).as("the committed offset").isEqualTo("1");
    }

    @Test
    @Order(4)
    void aProducerWhoseTransactionsBeginWithOffsetsAbortsOnceAfterAFailover() throws IOException {
        assertThat(step("transact")).as("aborts").isEqualTo("1");
    }

    @Test
    @Order(5)
    void failedLookUpsDoNotKeepItFromSettlingOnItsCoordinator() throws IOException {
        assertThat(step("rest")).isEqualTo("keeps its coordinator");
    }

    @Test
    @Order(6)
    void anotherLibraryGetsItsCoordinatorAtAConnectionsFirstLookUp() {
        Endpoint writer = Endpoint.parse(sandbox.east().brokers().get(0).address(Node.CLIENTS));
        try (KafkaConnection other = KafkaConnection.open(writer, Dialer.of(Map::of), LIMIT)) {
            // With no greeting first, which would give the Java client's name.
            var answer = other.exchange(
                    new FindCoordinatorRequest.Builder(new FindCoordinatorRequestData().setKey("another"))
                            .build((short) 3),
                    LIMIT);

            assertThat(answer.errorCounts()).containsOnlyKeys(Errors.NONE);
        }
    }

    private String step(String name) throws IOException {
        pipeline.outputWriter().append(name).append('\n').flush();
        return pipeline.inputReader().readLine();
    }
}
