package io.twinlog.system.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A backlog is appended many batches at a time, and must still tell readers of every abort. */
class AbortIndexIT {
    private static final String TOPIC = "ledger";
    private static final int ENTRY_BYTES = Short.BYTES + 4 * Long.BYTES;
    private static final int ABORTS = 3;

    @Test
    @Timeout(300)
    void noAbortClaimsThatALaterRecordIsStable(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions())) {
            Traffic traffic = new Traffic(sandbox);
            String east = sandbox.east().direct();
            traffic.create(east, TOPIC);
            sandbox.twinlog("east", "link", "pause");
            await().atMost(Duration.ofMinutes(1))
                    .until(() ->
                            sandbox.twinlog("west", "status").path("paused").asBoolean());
            try (var first = traffic.producer(east, Map.of("transactional.id", "first"));
                    var second = traffic.producer(east, Map.of("transactional.id", "second"))) {
                first.initTransactions();
                second.initTransactions();
                first.beginTransaction();
                first.send(new ProducerRecord<>(TOPIC, "a")).get();
                first.abortTransaction();
                for (var producer : List.of(first, second)) {
                    producer.beginTransaction();
                    producer.send(new ProducerRecord<>(TOPIC, "b")).get();
                }
                first.abortTransaction();
                second.abortTransaction();
            }

            sandbox.twinlog("east", "link", "resume");

            for (var broker : sandbox.west().brokers()) {
                Path index = Path.of(broker.logDir(), TOPIC + "-0", "0".repeat(20) + ".txnindex");
                await().atMost(Duration.ofMinutes(1))
                        .ignoreExceptions()
                        .until(() -> Files.size(index) == ABORTS * ENTRY_BYTES);
                ByteBuffer entries = ByteBuffer.wrap(Files.readAllBytes(index));
                for (int end = ENTRY_BYTES; end <= entries.limit(); end += ENTRY_BYTES) {
                    long marker = entries.getLong(end - 2 * Long.BYTES);
                    assertThat(entries.getLong(end - Long.BYTES))
                            .as("stable offset")
                            .isLessThanOrEqualTo(marker + 1);
                }
            }
        }
    }
}
