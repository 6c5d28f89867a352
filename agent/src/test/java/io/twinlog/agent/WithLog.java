package io.twinlog.agent;

import java.io.IOException;
import java.nio.file.Path;
import org.apache.kafka.server.util.KafkaScheduler;
import org.apache.kafka.storage.internals.log.UnifiedLog;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Gives each test an empty log of Kafka's own. */
public abstract class WithLog {
    protected UnifiedLog log;

    protected final KafkaScheduler scheduler = new KafkaScheduler(1);

    @BeforeEach
    protected void open(@TempDir Path folder) throws IOException {
        scheduler.startup();
        log = TestLogs.create(folder, scheduler);
    }

    @AfterEach
    protected void close() throws InterruptedException {
        scheduler.shutdown();
        log.close();
    }
}
