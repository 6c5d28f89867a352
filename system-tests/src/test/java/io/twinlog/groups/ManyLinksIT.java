package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Each link is followed by each coordinator of the standby, of which one broker here has Kafka's usual fifty. */
class ManyLinksIT {
    private static final int LINKS = 12;

    @Test
    @Timeout(240)
    void theLastOfADozenLinksCarriesItsGroupsAndFailsOver(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        SandboxOptions options = SandboxOptions.asynchronous()
                .brokers(1)
                .combined()
                .internalPartitions(50)
                .heap("1g")
                .withoutLink();
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients west = Clients.direct(sandbox, WEST);
            String last = "app" + LINKS;
            TopicPartition partition = new TopicPartition(last, 0);
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(last, 1, (short) 1)))
                    .all());
            east.produce(partition, 10);
            east.reset(last, partition, 7);

            for (int i = 1; i <= LINKS; i++) {
                sandbox.createLink("app" + i, EAST, "--topics", "app" + i, "--groups", "app" + i);
            }
            soon().until(() -> sandbox.run(WEST, "status", "--link", last)
                    .json()
                    .path("promotable")
                    .asBoolean());
            sandbox.kill(EAST);
            sandbox.twinlog(WEST, "failover", "--link", last);

            assertThat(west.offset(last, partition)).isEqualTo(7);
        }
    }
}
