package io.twinlog.ops;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Replays what a failover lost under transaction version 1, where one producer epoch spans many transactions. */
@Timeout(180)
class OlderTransactionsIT {
    private static Sandbox sandbox;
    private static Applications west;

    @BeforeAll
    static void loseTransactions(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, new SandboxOptions().internalPartitions(1));
        Applications east = new Applications(sandbox, sandbox.east().direct());
        west = new Applications(sandbox, sandbox.west().direct());
        var older =
                Map.of("transaction.version", new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE));
        east.admin(admin ->
                admin.updateFeatures(older, new UpdateFeaturesOptions()).all());
        Stream.of("debits", "credits", "orders").forEach(topic -> east.create(topic, Map.of(), 101, 102));
        east.create("fees", Map.of("min.insync.replicas", "1"), 103);

        var busy = east.begin("busy", "debits", "crossed");
        busy.commitTransaction();
        busy.beginTransaction();
        Applications.send(busy, "debits", "k", "first");
        var unmarked = east.begin("unmarked", "fees", "unmarked");
        await().atMost(Duration.ofMinutes(1))
                .ignoreExceptions()
                .until(() -> west.logEnd("debits") == 3 && west.stableEnd("debits") == 2 && west.logEnd("fees") == 1);
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);

        Applications.send(busy, "credits", "k", "first");
        busy.commitTransaction();
        transfer(busy, "second");
        busy.commitTransaction();
        transfer(busy, "open");

        // The commit is acknowledged, and its marker reaches only one of its partitions.
        Applications.send(unmarked, "orders", "k", "unmarked");
        sandbox.stop("east/103");
        unmarked.commitTransaction();
        await().atMost(Duration.ofMinutes(1)).until(() -> east.stableEnd("orders") == 2);
        sandbox.kill(EAST);
        Stream.of(busy, unmarked).forEach(producer -> producer.close(Duration.ZERO));

        sandbox.twinlog(WEST, "failover");
        sandbox.heal(EAST);
        sandbox.heal(WEST);
        sandbox.start(EAST);
        sandbox.twinlog(EAST, "rejoin");
    }

    private static void transfer(KafkaProducer<String, String> producer, String value) {
        producer.beginTransaction();
        Stream.of("debits", "credits").forEach(topic -> Applications.send(producer, topic, "k", value));
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    void aProducersCommitsAreReplayedWithoutWhatItHadOpen() {
        assertThat(sandbox.run(EAST, "quarantine", "export", "--topic", "credits")
                        .stdout()
                        .lines())
                .as("one epoch for all three, as only version 1 has it")
                .hasSize(3)
                .allMatch(line -> line.contains("\"producer_epoch\":0"));

        for (int run = 0; run < 2; run++) {
            replay("busy", "committed").orThrow();

            assertThat(west.read("debits")).containsExactly("k=crossed", "k=first", "k=second");
            assertThat(west.read("credits")).containsExactly("k=first", "k=second");
        }
    }

    @Test
    void aCommitThatLacksAMarkerIsReplayedOnlyWholeAndOnTheOperatorsWord() {
        assertThat(sandbox.run(WEST, "lost").json().path("unknown"))
                .singleElement()
                .asString()
                .contains("unmarked");
        for (String half : new String[] {"committed", "open"}) {
            assertThat(replay("unmarked", half).exitCode()).as(half).isOne();
        }
        assertThat(west.read("orders")).isEmpty();
        assertThat(west.read("fees")).isEmpty();

        replay("unmarked", "committed,open").orThrow();

        assertThat(west.read("orders")).containsExactly("k=unmarked");
        assertThat(west.read("fees")).containsExactly("k=unmarked");
    }

    private static CommandRun replay(String transactionalId, String outcomes) {
        return sandbox.run(
                EAST,
                "quarantine",
                "replay",
                "--writer=" + sandbox.west().direct(),
                "--transactional-id=" + transactionalId,
                "--transactions=" + outcomes);
    }
}
