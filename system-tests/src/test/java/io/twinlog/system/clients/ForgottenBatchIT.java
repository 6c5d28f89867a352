package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A restarted broker remembers only each producer's last batch, while the producer may be retrying five. */
class ForgottenBatchIT {
    private static final String TOPIC = "forgotten";
    private static final String OPEN = "open";
    private static final long PRODUCER = 900_001;
    private static final int OLD_END = 4;

    @Test
    void aRetryAfterARestartOfEveryReplicaIsNotStoredAgain(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws ReflectiveOperationException {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions());
                Transactors transactors = new Transactors(sandbox);
                Wire east = new Wire(sandbox.east().direct(), true)) {
            createTopic(sandbox);
            IntStream.range(0, 3).forEach(sequence -> east.produceUntilAnswered(TOPIC, PRODUCER, sequence));
            transactors.start(OPEN, 1);
            TransactionDescription open = east.describe(OPEN);
            assertThat(east.begin(open, OPEN, TOPIC)).isEqualTo(Errors.NONE);
            assertThat(List.of(0, 1)).allMatch(sequence -> answer(east, open, sequence) == Errors.NONE);

            sandbox.stop(EAST + "/101");
            sandbox.start(EAST + "/101");
            Brokers.awaitInSync(sandbox, EAST);
            Brokers.awaitTopic(sandbox, EAST, TOPIC);

            for (int sequence = 0; sequence < 4; sequence++) {
                var answer = east.produceUntilAnswered(TOPIC, PRODUCER, sequence);
                assertThat(Errors.forCode(answer.errorCode())).isEqualTo(Errors.NONE);
                assertThat(answer.baseOffset()).isEqualTo(sequence < 3 ? sequence : 5);
            }
            assertThat(answer(east, open, 0)).isEqualTo(Errors.NONE);
            assertThat(east.commit(open, OPEN, OLD_END)).isEqualTo(Errors.NONE);
            await().atMost(Duration.ofSeconds(60))
                    .untilAsserted(
                            () -> assertThat(Stored.readAll(sandbox.east().direct(), TOPIC))
                                    .hasSize(6));
        }
    }

    private static Errors answer(Wire east, TransactionDescription open, int sequence) {
        return await().atMost(Duration.ofSeconds(60))
                .pollInSameThread()
                .until(() -> east.produce(TOPIC, open, OPEN, sequence), error -> !Wire.isRetriable(error.code()));
    }

    private static void createTopic(Sandbox sandbox) {
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            NewTopic topic = new NewTopic(TOPIC, Map.of(0, List.of(101))).configs(Map.of("min.insync.replicas", "1"));
            get(admin.createTopics(List.of(topic)).all());
        }
        Brokers.awaitTopic(sandbox, EAST, TOPIC);
    }
}
