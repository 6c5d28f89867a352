package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A producer must not be told to renumber a batch that an unclean election discarded, while the standby may have it. */
class TornRetryIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String TOPIC = "torn";
    private static final long KNOWN = 900_001;
    private static final long FORGOTTEN = 900_002;
    private static final long BYSTANDER = 900_003;

    @Test
    void theRefusalWaitsUntilTheStandbyHasFollowedTheElection(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(dir, SandboxOptions.asynchronous());
                Wire east = new Wire(sandbox.east().direct(), true)) {
            createTopic(sandbox);
            List.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, TOPIC));
            east.produceUntilAnswered(TOPIC, KNOWN, 0);
            sandbox.stop(EAST + "/102");
            east.produceUntilAnswered(TOPIC, KNOWN, 1);
            east.produceUntilAnswered(TOPIC, KNOWN, 2);
            east.produceUntilAnswered(TOPIC, FORGOTTEN, 0);
            east.produceUntilAnswered(TOPIC, FORGOTTEN, 1);
            Await.until(LIMIT, () -> copied(sandbox) == 5, () -> "the standby lacks records");

            sandbox.cut(EAST, WEST);
            sandbox.cut(WEST, EAST);
            sandbox.stop(EAST + "/101");
            sandbox.start(EAST + "/102");
            Brokers.awaitTopic(sandbox, EAST, TOPIC);
            assertThat(east.produceUntilAnswered(TOPIC, BYSTANDER, 0).baseOffset())
                    .isEqualTo(1);

            assertThat(Errors.forCode(east.produce(TOPIC, KNOWN, 2, -1).errorCode()))
                    .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
            assertThat(Errors.forCode(east.produce(TOPIC, FORGOTTEN, 1, -1).errorCode()))
                    .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);

            sandbox.heal(EAST);
            sandbox.heal(WEST);
            assertThat(Errors.forCode(east.produceUntilAnswered(TOPIC, KNOWN, 2).errorCode()))
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
            assertThat(copied(sandbox)).isLessThanOrEqualTo(2);
            assertThat(Errors.forCode(east.produce(TOPIC, FORGOTTEN, 1, -1).errorCode()))
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER);
        }
    }

    private static void createTopic(Sandbox sandbox) {
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            NewTopic topic = new NewTopic(TOPIC, Map.of(0, List.of(101, 102)))
                    .configs(Map.of("min.insync.replicas", "1", "unclean.leader.election.enable", "true"));
            get(admin.createTopics(List.of(topic)).all());
        }
    }

    private static int copied(Sandbox sandbox) {
        return Stored.readAll(sandbox.west().direct(), TOPIC).size();
    }
}
