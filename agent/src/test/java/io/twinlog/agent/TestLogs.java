package io.twinlog.agent;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.LogConfig;
import org.apache.kafka.storage.internals.log.LogDirFailureChannel;
import org.apache.kafka.storage.internals.log.ProducerStateManagerConfig;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.apache.kafka.storage.log.metrics.BrokerTopicStats;

/** Real logs outside a broker. */
public final class TestLogs {
    private TestLogs() {}

    public static UnifiedLog create(Path folder, KafkaScheduler scheduler) throws IOException {
        return open(folder, scheduler, Uuid.randomUuid());
    }

    /** As after a clean stop. */
    public static UnifiedLog open(Path folder, KafkaScheduler scheduler, Uuid topic) throws IOException {
        return open(folder, scheduler, topic, true);
    }

    /** @param clean false to recover every segment, as after a crash */
    public static UnifiedLog open(Path folder, KafkaScheduler scheduler, Uuid topic, boolean clean) throws IOException {
        return UnifiedLog.create(
                folder.resolve("topic-0").toFile(),
                new LogConfig(Map.of()),
                0,
                0,
                scheduler,
                new BrokerTopicStats(),
                Time.SYSTEM,
                60_000,
                new ProducerStateManagerConfig(86_400_000, false),
                600_000,
                new LogDirFailureChannel(1),
                clean,
                Optional.of(topic));
    }
}
