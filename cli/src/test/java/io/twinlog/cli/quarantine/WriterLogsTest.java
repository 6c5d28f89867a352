package io.twinlog.cli.quarantine;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.quarantine.WriterLogs.Extent;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.clients.admin.Config;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.Test;

class WriterLogsTest {
    @Test
    void onlyATopicThatIsKnownToBeCompactedAndNothingElseTearsNoTransaction() {
        Extent present = new Extent(new UUID(1, 1), 0, 10, 2);
        Map<TopicPartition, Extent> logs = Map.of(
                new TopicPartition("compact", 0), present,
                new TopicPartition("compact", 1), new Extent(null, 0, 0, -1),
                new TopicPartition("compact,delete", 0), present,
                new TopicPartition("delete", 0), present);

        assertThat(WriterLogs.thatMayDelete(logs, WriterLogsTest::withPolicy))
                .containsExactlyInAnyOrder("compact-1", "compact,delete-0", "delete-0");
    }

    private static WriterLogs.Topic withPolicy(String policy) {
        return WriterLogs.Topic.of(new Config(List.of(
                new ConfigEntry("cleanup.policy", policy),
                new ConfigEntry("delete.retention.ms", "1000"),
                new ConfigEntry("retention.ms", "1000"),
                new ConfigEntry("max.message.bytes", "1000"))));
    }
}
