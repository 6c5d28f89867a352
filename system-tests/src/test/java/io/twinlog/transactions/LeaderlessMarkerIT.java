package io.twinlog.transactions;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.awaitility.Awaitility.await;

import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A stock coordinator takes a partition that has no leader for a deleted one, and never sends it the marker. */
class LeaderlessMarkerIT {
    @Test
    @Timeout(300)
    void aCommitReachesAPartitionThatHadNoLeaderWhenItWasDecided(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions());
                KafkaProducer<String, String> producer = Transfers.producer(sandbox, EAST, "transfer")) {
            Node doomed = sandbox.east().brokers().get(2);
            Crash.createTopic(sandbox, EAST, new NewTopic("debits", Map.of(0, List.of(doomed.id()))));
            Crash.createTopic(sandbox, EAST, new NewTopic("credits", 1, (short) 3));
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("debits", "transfer", "debit"));
            producer.send(new ProducerRecord<>("credits", "transfer", "credit"));
            producer.flush();
            // An orderly stop returns once the controller has taken the lead away.
            sandbox.stop(doomed.name());

            producer.commitTransaction();
            awaitCommitted(sandbox, EAST, "credits");
            sandbox.start(doomed.name());

            awaitCommitted(sandbox, EAST, "debits");
            awaitCommitted(sandbox, WEST, "debits");
            awaitCommitted(sandbox, WEST, "credits");
        }
    }

    private static void awaitCommitted(Sandbox sandbox, String cluster, String topic) throws Exception {
        try (Reader reader = new Reader(sandbox, cluster, topic, READ_COMMITTED)) {
            await(topic + " on " + cluster)
                    .atMost(Duration.ofMinutes(1))
                    .pollInSameThread()
                    .until(() -> reader.toEnd().seen().contains("transfer"));
        }
    }
}
