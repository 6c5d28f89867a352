package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.NoAnswer;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A client that leaves a promoting cluster may have its records acknowledged by the old writer, and reported as lost. */
class AbandonedWritesIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String TOPIC = "abandoned";

    @Test
    void neitherAWaitingWriteNorOneBehindItIsStoredWhenAFailoverOpens(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().brokers(1));
                Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()));
                Wire east = new Wire(sandbox.east().direct());
                Wire west = new Wire(sandbox.west().direct())) {
            get(admin.createTopics(List.of(new NewTopic(TOPIC, 1, (short) 1))).all());
            Node standby = sandbox.west().brokers().get(0);
            Await.until(LIMIT, () -> knows(standby.address(Node.DIRECT), standby), () -> "the topic never crossed");
            east.produceUntilAnswered(TOPIC, 900_001, 0);
            Await.until(
                    LIMIT, () -> Stored.readAll(sandbox.west().direct(), TOPIC).size() == 1, () -> "no record crossed");

            // The writer keeps renewing at the witness, so the failover waits a whole lease.
            sandbox.cut(EAST, WEST);
            sandbox.cut(WEST, EAST);
            CompletableFuture<?> failover =
                    CompletableFuture.runAsync(() -> sandbox.twinlog(WEST, "failover", "--depose-live-writer"));
            Await.until(LIMIT, () -> knows(standby.address(Node.CLIENTS), standby), () -> "it never named itself");
            Wire.abandon(standby.address(Node.CLIENTS), TOPIC, 900_002, 900_003);
            failover.join();

            assertThat(west.produceUntilAnswered(TOPIC, 900_004, 0).baseOffset())
                    .isEqualTo(1);
            assertThat(Stored.readAll(sandbox.west().direct(), TOPIC)).hasSize(2);
        }
    }

    /** Whether a listener names the broker as the topic's leader. While nobody writes, it may hang up instead. */
    private static boolean knows(String listener, Node broker) {
        try {
            return Wire.metadata(listener, TOPIC).data().topics().find(TOPIC).partitions().stream()
                    .anyMatch(partition -> partition.leaderId() == broker.id());
        } catch (NoAnswer e) {
            return false;
        }
    }
}
