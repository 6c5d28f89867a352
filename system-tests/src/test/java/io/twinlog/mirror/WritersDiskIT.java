package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.Checks;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The writer's disks are damaged, or go back to a backup. The last test makes west the writer. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WritersDiskIT {
    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) java.nio.file.Path folder) {
        sandbox = Sandbox.up(folder, SandboxOptions.asynchronous().brokers(1));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @ParameterizedTest
    @Order(1)
    @CsvSource({"far-offset, 5, 1", "near-offset, 7, 32", "lower-offset, 7, 8", "length, 8, 16", "epoch, 12, 64"})
    void aFlippedBitInAHeaderStopsItsPartitionAndCostsTheStandbyNothing(String topic, int headerByte, int bit)
            throws IOException {
        TopicPartition partition = mirrored(topic, numbered("sound", 10));
        west.twinlog("link", "pause");
        east.write(partition, numbered("later", 50));
        ReplicaFiles writers = east.replica(partition, 101);
        long damaged = positionOf(writers, 12) + headerByte;
        writers.flipBits(damaged, bit);
        west.twinlog("link", "resume");

        eventually().untilAsserted(() -> assertThat(check(Sandbox.WEST)).contains("mirror-stopped", topic + "-0"));
        assertThat(west.replica(partition, 201).records()).startsWith(array(numbered("sound", 10)));

        writers.flipBits(damaged, bit);
        awaitEqual(partition);
        assertThat(west.reported("recopy", partition)).isEmpty();
        assertThat(west.quarantined(partition)).isEmpty();
    }

    @Test
    @Order(2)
    void aColdBackupsEpochsMeanOtherRecordsAndTheOperatorLetsThoseStand() {
        TopicPartition reused = mirrored("reused", numbered("base", 10));
        TopicPartition untouched = mirrored("untouched", numbered("base", 10));
        assertThat(sandbox.run(Sandbox.EAST, "link", "accept-restore").exitCode())
                .isOne();
        sandbox.stop(Sandbox.EAST);
        sandbox.backup(Sandbox.EAST);
        sandbox.start(Sandbox.EAST);
        east.write(reused, numbered("before", 20));
        awaitEqual(reused);
        sandbox.awaitPromotable(Sandbox.WEST);

        restoreUnseen();
        east.write(reused, numbered("after", 30));
        List.of(Sandbox.EAST, Sandbox.WEST).forEach(sandbox::heal);

        awaitHeld(reused);
        assertThat(west.replica(reused, 201).records()).endsWith(array(numbered("before", 20)));
        east.write(untouched, numbered("more", 3));
        awaitEqual(untouched);
        assertThat(sandbox.run(Sandbox.WEST, "link", "accept-restore").stderr()).contains("not the writer");

        east.twinlog("link", "accept-restore");

        east.write(reused, numbered("accepted", 1));
        awaitEqual(reused);
        assertThat(west.quarantined(reused)).containsExactly("10-30");
        eventually().untilAsserted(() -> Checks.assertPasses(sandbox, Sandbox.WEST));
    }

    @Test
    @Order(3)
    void aSnapshotOfTheRunningWriterLacksRecordsAndTheOperatorLetsTheStandbysStand() {
        TopicPartition shortened = mirrored("shortened", numbered("base", 10));
        sandbox.backup(Sandbox.EAST);
        east.write(shortened, numbered("before", 20));
        awaitEqual(shortened);
        // A backup of the last second has the standby's stamp, and so is not known for one.
        sandbox.awaitPromotable(Sandbox.WEST);
        eventually().during(java.time.Duration.ofSeconds(3)).until(() -> true);

        restoreUnseen();
        east.write(shortened, numbered("after", 5));
        List.of(Sandbox.EAST, Sandbox.WEST).forEach(sandbox::heal);
        awaitHeld(shortened);
        assertThat(west.quarantined(shortened)).isEmpty();

        eventually().untilAsserted(() -> assertThat(check(Sandbox.WEST)).doesNotContain("unarmed"));
        west.twinlog("failover", "--depose-live-writer");
        east.twinlog("rejoin");

        awaitEqual(shortened);
        assertThat(east.read(shortened))
                .isEqualTo(Stream.concat(numbered("base", 10).stream(), numbered("before", 20).stream())
                        .toList());
        assertThat(east.quarantined(shortened)).containsExactly("10-15");
        eventually().untilAsserted(() -> Checks.assertPasses(sandbox, Sandbox.EAST));
    }

    /** Clients reach the restored cluster before the others can tell it what it is, once the operator has let it write. */
    private static void restoreUnseen() {
        sandbox.restore(Sandbox.EAST);
        sandbox.isolate(Sandbox.EAST);
        sandbox.start(Sandbox.EAST);
        east.twinlog("continue-alone", "--vouch-peer-dead");
        eventually().untilAsserted(() -> assertThat(check(Sandbox.EAST)).contains("writer-in-doubt"));
        east.twinlog("link", "accept-restore");
    }

    private static void awaitHeld(TopicPartition partition) {
        for (String cluster : List.of(Sandbox.WEST, Sandbox.EAST)) {
            eventually()
                    .untilAsserted(() -> assertThat(check(cluster)).contains("writer-restored", partition.toString()));
        }
        Map<String, Object> impatient = Map.of("delivery.timeout.ms", 2000, "request.timeout.ms", 1000);
        try (var producer = east.producer(impatient)) {
            assertThatThrownBy(() -> Site.send(producer, partition, "refused=1"))
                    .hasRootCauseInstanceOf(TimeoutException.class);
        }
        CommandRun switchover = sandbox.run(Sandbox.WEST, "switchover", "--dry-run");
        assertThat(switchover.exitCode()).isOne();
        assertThat(switchover.stderr()).contains("restored from a backup");
    }

    private static String check(String cluster) {
        CommandRun run = sandbox.run(cluster, "check");
        assertThat(run.exitCode()).isOne();
        return run.json().path("problems").toString();
    }

    private static TopicPartition mirrored(String topic, List<String> records) {
        TopicPartition partition = east.create(topic, Map.of(), 101);
        east.write(partition, records);
        awaitEqual(partition);
        return partition;
    }

    private static void awaitEqual(TopicPartition partition) {
        eventually()
                .untilAsserted(() -> assertThat(west.replica(partition, 201).bytes())
                        .isEqualTo(east.replica(partition, 101).bytes()));
    }

    private static int positionOf(ReplicaFiles replica, long offset) {
        ByteBuffer log = ByteBuffer.wrap(replica.bytes());
        int position = 0;
        while (log.getLong(position) < offset) {
            position += Long.BYTES + Integer.BYTES + log.getInt(position + Long.BYTES);
        }
        return position;
    }

    private static String[] array(List<String> records) {
        return records.toArray(String[]::new);
    }
}
