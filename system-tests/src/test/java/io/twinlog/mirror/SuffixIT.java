package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** East writes on after the line is cut and dies, west takes over, and east comes back with one broker missing. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SuffixIT {
    private static Sandbox sandbox;
    private static Site east;
    private static Site west;
    private static TopicPartition ledger;
    private static TopicPartition idle;
    private static TopicPartition open;
    private static TopicPartition expired;
    private static TopicPartition offline;
    private static int offlineBroker;
    private static Path scratch;
    private static Path ledgerBeforeRejoin;

    @BeforeAll
    static void leaveSuffixesOnEast(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        scratch = folder;
        sandbox = Sandbox.up(folder, SandboxOptions.asynchronous().setting("auto.leader.rebalance.enable", "false"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
        Map<String, String> lenient = Map.of("min.insync.replicas", "1");
        ledger = east.create("ledger", lenient, 102, 103);
        idle = east.create("idle", lenient, 102, 103);
        open = east.create("open", lenient, 102, 103);
        expired = east.create("expired", Map.of(), 101, 102, 103);
        offline = east.create("offline", lenient, 101);
        List<TopicPartition> all = List.of(ledger, idle, open, expired, offline);
        all.forEach(partition -> east.write(partition, numbered("kept", 5)));
        var producer = east.producer(Map.of("transactional.id", "open", "transaction.timeout.ms", 600_000));
        producer.initTransactions();
        producer.beginTransaction();
        Site.send(producer, open, "open=1");
        Site.send(producer, offline, "open=1");
        eventually()
                .until(() -> all.stream()
                        .allMatch(partition -> west.offset(partition, OffsetSpec.latest())
                                == east.offset(partition, OffsetSpec.latest())));
        sandbox.awaitPromotable(Sandbox.WEST);
        sandbox.cut(Sandbox.EAST, Sandbox.WEST);
        List.of(ledger, idle, expired).forEach(partition -> east.write(partition, numbered("suffix", 5)));
        sandbox.kill(Sandbox.EAST);
        producer.close(Duration.ZERO);
        offlineBroker = west.describe(offline).leader().id();
        assertThat(west.describe(offline).replicas()).hasSize(1);
        sandbox.stop("west/" + offlineBroker);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aFailoverAbortsWhatIsOpenAtTheCutAsItsDryRunForetold() {
        JsonNode foretold = west.twinlog("failover", "--dry-run");

        JsonNode report = west.twinlog("failover");

        assertThat(report.path("partitions")).isEqualTo(foretold.path("partitions"));
        assertThat(report.path("partitions").findValuesAsText("cut_offset"))
                .containsExactlyInAnyOrder("5", "5", "5", "6");
        assertThat(report.path("aborted_transactions")).isEqualTo(foretold.path("aborted_transactions"));
        assertThat(report.path("aborted_transactions").findValuesAsText("first_offset"))
                .containsExactly("5");
        assertThat(report.path("pending")).extracting(JsonNode::asText).containsExactly("offline-0");
        west.write(open, List.of("after=1"));
        assertThat(west.read(open)).endsWith("kept4=4", "after=1");
    }

    @Test
    @Order(2)
    void aPartitionThatWasOfflineIsCutAndOpensOnceItIsBack() {
        sandbox.start("west/" + offlineBroker);

        west.write(offline, List.of("after=1"));

        assertThat(west.read(offline)).endsWith("kept4=4", "after=1");
    }

    @Test
    @Order(3)
    void aLeaderThatLostItsTailAbortsAgainButNeverInTheEpochThatItHadUsed() throws IOException {
        ReplicaFiles replica = west.replica(offline, offlineBroker);
        List<String> before = replica.epochsOfBatches();
        sandbox.kill("west/" + offlineBroker);
        replica.loseBytesFrom(east.replica(offline, 101).bytes().length);

        sandbox.start("west/" + offlineBroker);
        west.write(offline, List.of("later=1"));

        assertThat(west.read(offline)).endsWith("kept4=4", "later=1");
        assertThat(replica.epochsOfBatches())
                .hasSize(2)
                .startsWith(before.get(0))
                .doesNotContain(before.get(1));
    }

    @Test
    @Order(4)
    void aFollowerThatCrashesBeforeItsEpochFileIsWrittenRebuildsIt() throws IOException {
        west.write(expired, numbered("new", 20));
        int leader = west.describe(expired).leader().id();
        int follower = leader == 203 ? 202 : 203;
        ReplicaFiles replica = west.replica(expired, follower);
        List<String> epochs = replica.epochsOfBatches();
        assertThat(epochs).hasSize(2);

        sandbox.kill("west/" + follower);
        assertThat(replica.epochFile()).doesNotContain(epochs.get(1));
        sandbox.start("west/" + follower);

        assertThat(replica.epochFile()).isEqualTo(epochs);
    }

    @Test
    @Order(5)
    void aRejoinQuarantinesEachSuffixEvenIfRetentionHasHiddenIt() throws IOException {
        west.write(ledger, numbered("new", 8));
        west.admin(admin -> admin.deleteRecords(
                        Map.of(expired, org.apache.kafka.clients.admin.RecordsToDelete.beforeOffset(15)))
                .all());
        sandbox.heal(Sandbox.EAST);
        sandbox.start(Sandbox.EAST);
        east.awaitInSync();
        sandbox.stop("east/103");
        // A second name keeps the file's identity from passing to a new one.
        ledgerBeforeRejoin = Files.createLink(
                scratch.resolve("ledger.log"), east.replica(ledger, 102).firstSegment());
        JsonNode foretold = east.twinlog("rejoin", "--dry-run");

        JsonNode report = east.twinlog("rejoin");

        for (TopicPartition partition : List.of(ledger, idle, expired)) {
            assertThat(Site.ranges(foretold.path("partitions"), partition)).containsExactly("5-10");
            assertThat(Site.ranges(report.path("partitions"), partition)).containsExactly("5-10");
            assertThat(east.quarantined(partition)).containsExactly("5-10");
            eventually().untilAsserted(() -> assertThat(east.read(partition)).isEqualTo(west.read(partition)));
        }
        assertThat(east.reported("gap", expired)).containsExactly("5-15");
    }

    @Test
    @Order(6)
    void theRejoinCopiedOnlyTheDifference() throws IOException {
        ReplicaFiles replica = east.replica(ledger, 102);

        assertThat(Files.isSameFile(replica.firstSegment(), ledgerBeforeRejoin))
                .as("the shared records are in the file that held them before")
                .isTrue();
        // A truncation ends its segment, so whatever was copied lies in later ones.
        assertThat(ReplicaFiles.recordsIn(Files.readAllBytes(ledgerBeforeRejoin)))
                .isEqualTo(numbered("kept", 5));
        assertThat(replica.records()).isEqualTo(west.read(ledger));
    }

    @Test
    @Order(7)
    void aReplicaThatMissedItAllBringsNoSuffixBackWhenElectedUncleanly() {
        east.twinlog("switchover");
        assertThat(east.replica(ledger, 103).records()).contains("suffix0=0");
        sandbox.stop("east/102");
        sandbox.start("east/103");

        List.of(ledger, idle, open).forEach(partition -> east.elect(partition, ElectionType.UNCLEAN, 103));
        sandbox.start("east/102");

        assertThat(east.read(ledger)).isEqualTo(numbered("kept", 5));
        assertThat(east.read(idle)).isEqualTo(numbered("kept", 5));
        east.write(open, List.of("later=1"));
        assertThat(east.read(open)).endsWith("kept4=4", "later=1");
        eventually().untilAsserted(() -> assertThat(west.read(open)).endsWith("kept4=4", "later=1"));
    }

    @Test
    @Order(8)
    void aRejoinNamesThePartitionThatItWaitsForAndEndsOnceThatHasALeader() {
        east.awaitInSync();
        sandbox.awaitPromotable(Sandbox.WEST);
        west.twinlog("failover", "--depose-live-writer");
        sandbox.stop("east/101");

        var rejoin = CompletableFuture.supplyAsync(() -> east.twinlog("rejoin"));

        eventually()
                .untilAsserted(() -> assertThat(east.twinlog("status").toString())
                        .contains("no broker leads offline-0; start the brokers that hold them"));
        assertThat(rejoin).isNotDone();
        sandbox.start("east/101");
        rejoin.join();
        eventually().untilAsserted(() -> assertThat(east.read(offline)).endsWith("kept4=4", "later=1"));
    }
}
