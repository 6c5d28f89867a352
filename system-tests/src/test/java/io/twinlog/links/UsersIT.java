package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** When the standby has the writer's users. Clients dial it at any time, and do not retry a refused login. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UsersIT {
    /** Many rounds of the sync, after it has moved on to the one broker that is left. */
    private static final long ROUNDS_MS = 5_000;

    private static Sandbox sandbox;
    private static Side west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(2)
                        .internalPartitions(1)
                        .setting("broker.heartbeat.interval.ms", "500")
                        .setting(EAST, "broker.session.timeout.ms", "4000"));
        west = new Side(sandbox, WEST);
    }

    @AfterAll
    static void stop() {
        west.close();
        sandbox.close();
    }

    @Test
    @Order(1)
    void aUserDoesNotWaitForTopics() throws Exception {
        sandbox.isolate(WEST);
        try (Side east = new Side(sandbox, EAST)) {
            addUser(east.admin, "alice");
            east.admin
                    .createTopics(List.of(new NewTopic("orders", 1, (short) 2)))
                    .all()
                    .get();
            eventually(() -> assertThat(east.topics()).contains("orders"));
        }
        sandbox.heal(WEST);

        eventually(() -> assertThat(users()).contains("alice"));
        eventually(() -> assertThat(west.topics()).contains("orders"));
        assertThat(Files.readAllLines(sandbox.west().controllers().get(0).output()))
                .filteredOn(line -> line.matches(".*Replayed (UserScramCredentialRecord.*alice|TopicRecord.*orders).*"))
                .map(line -> line.contains("alice") ? "user" : "topic")
                .containsExactly("user", "topic");
        sandbox.awaitPromotable(WEST);
    }

    /** A broker that has lost its controller still takes itself for the driver. */
    @Test
    @Order(2)
    void aUserOutlivesAWritersBrokerThatNeverHeardOfIt() throws Exception {
        Node stale = sandbox.east().brokers().get(0);
        Node next = sandbox.east().brokers().get(1);
        sandbox.pause(stale.name());
        awaitAlone(next);
        try (Admin east = Admin.create(sandbox.clientSettings(next.address(Node.DIRECT)))) {
            addUser(east, "bob");
        }
        eventually(() -> assertThat(users()).contains("bob"));

        sandbox.kill(sandbox.east().controllers().get(0).name());
        sandbox.kill(next.name());
        sandbox.resume(stale.name());
        Thread.sleep(ROUNDS_MS);
        sandbox.kill(stale.name());
        sandbox.twinlog(WEST, "failover");

        assertThat(users()).contains("bob");
    }

    /** A new client for each try, since one that has learnt of the frozen broker may wait for it. */
    private static void awaitAlone(Node broker) {
        eventually(() -> {
            var settings = sandbox.clientSettings(broker.address(Node.DIRECT));
            settings.put("request.timeout.ms", 1_000);
            settings.put("default.api.timeout.ms", 1_000);
            try (Admin admin = Admin.create(settings)) {
                assertThat(admin.describeCluster().nodes().get()).hasSize(1);
            }
        });
    }

    private static void addUser(Admin admin, String name) throws Exception {
        admin.alterUserScramCredentials(List.of(Security.credential(name, "password")))
                .all()
                .get();
    }

    private static Set<String> users() throws Exception {
        return west.admin.describeUserScramCredentials().all().get().keySet();
    }
}
