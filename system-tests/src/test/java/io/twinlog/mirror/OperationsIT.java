package io.twinlog.mirror;

import static io.twinlog.mirror.Site.eventually;
import static io.twinlog.mirror.Site.numbered;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.lab.sandbox.CommandRun;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewPartitions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionReplica;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** What operators do to a linked pair between flips and around them, up to taking it apart. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperationsIT {
    private static final List<KafkaProducer<String, String>> PRODUCERS = new ArrayList<>();
    private static Sandbox sandbox;
    private static Site east;
    private static Site west;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path folder) {
        sandbox = Sandbox.up(
                folder, SandboxOptions.asynchronous().logDirs(2).setting("auto.leader.rebalance.enable", "false"));
        east = new Site(sandbox, Sandbox.EAST);
        west = new Site(sandbox, Sandbox.WEST);
    }

    @AfterAll
    static void stop() {
        PRODUCERS.forEach(producer -> producer.close(Duration.ZERO));
        sandbox.close();
    }

    @Test
    @Order(1)
    void aTopicThatLeavesTheLinkKeepsNoOpenTransactionAndCanComeBack() {
        TopicPartition busy = create(east, "leaving-busy", 1).get(0);
        TopicPartition idle = create(east, "leaving-idle", 1).get(0);
        var producer = begin(east, List.of(busy), "open=1");
        awaitMirrored(List.of(busy, idle));

        east.twinlog("link", "alter", "--exclude-topics", "leaving.*", "--drop-in-use");

        west.write(busy, List.of("own=1"));
        assertThat(west.read(busy)).containsExactly("own=1");
        producer.commitTransaction();
        east.twinlog("link", "alter", "--exclude-topics", "none", "--discard-differences");
        sandbox.awaitPromotable(Sandbox.WEST);
        begin(east, List.of(idle), "open=2");
        west.twinlog("switchover", "--abort-open-transactions");
        west.write(idle, List.of("after=1"));
        assertThat(west.read(idle)).containsExactly("after=1");
        assertThat(west.read(busy)).containsExactly("open=1");
    }

    @Test
    @Order(2)
    void replicasMoveToOtherDisksOnBothSidesAndAreThenCutAndFlipped() {
        List<TopicPartition> moved = create(west, "moved", 3);
        begin(west, moved, "kept=1").commitTransaction();
        begin(west, moved, "open=1");
        awaitMirrored(moved);

        List.of(east, west).forEach(site -> moveToOtherDisks(site, moved));
        moved.forEach(partition -> west.write(partition, List.of("kept=2")));
        sandbox.awaitPromotable(Sandbox.EAST);
        east.twinlog("switchover", "--abort-open-transactions");

        moved.forEach(partition -> east.write(partition, List.of("after=1")));
        assertBothHold(moved, List.of("kept=1", "kept=2", "after=1"));
    }

    @Test
    @Order(3)
    void aSwitchoverKeepsAReassignmentThatIsUnderWayAndTheDriversBrokerIsThenRemoved() {
        List<TopicPartition> orders = create(east, "orders", 3);
        begin(east, orders, "kept=1").commitTransaction();
        awaitMirrored(orders);
        Node added = sandbox.addBroker(Sandbox.WEST);
        sandbox.stop(added.name());
        replace(west, 201, added.id());

        west.twinlog("switchover");
        assertThat(moving(west)).containsAll(orders);
        begin(west, orders, "kept=2").commitTransaction();
        sandbox.start(added.name());
        eventually().until(() -> moving(west).isEmpty());
        sandbox.stop("west/201");
        west.admin(admin -> admin.unregisterBroker(201).all());

        begin(west, orders, "kept=3").commitTransaction();
        assertBothHold(orders, List.of("kept=1", "kept=2", "kept=3"));
        sandbox.awaitPromotable(Sandbox.EAST);
        west.twinlog("verify");
    }

    @Test
    @Order(4)
    void topicsThatBothSidesGrewOrRecreatedAroundAFailoverEndUpAsTheNewWriterHasThem() {
        TopicPartition grown =
                new TopicPartition(create(west, "grown", 1).get(0).topic(), 1);
        TopicPartition trimmed =
                new TopicPartition(create(west, "trimmed", 1).get(0).topic(), 1);
        TopicPartition recreated = create(west, "recreated", 1).get(0);
        west.write(recreated, List.of("first=1"));
        List<TopicPartition> undone = create(west, "undone", 1);
        var aborting = begin(west, undone, "aborted=1");
        var committing = begin(west, undone, "committed=1");
        awaitMirrored(
                List.of(new TopicPartition("grown", 0), new TopicPartition("trimmed", 0), recreated, undone.get(0)));
        sandbox.cut(Sandbox.WEST, Sandbox.EAST);
        aborting.abortTransaction();
        committing.commitTransaction();
        eventually().until(() -> west.read(undone.get(0)).contains("committed=1"));
        for (TopicPartition partition : List.of(grown, trimmed)) {
            grow(west, partition);
            west.write(partition, numbered("lost", 3));
        }
        west.admin(admin -> admin.deleteTopics(List.of("recreated")).all());
        west.write(create(west, "recreated", 1).get(0), numbered("lost", 2));

        east.twinlog("failover", "--depose-live-writer");
        for (TopicPartition partition : List.of(grown, trimmed)) {
            grow(east, partition);
            east.write(partition, numbered("new", 5));
        }
        east.deleteBefore(trimmed, 4);
        sandbox.heal(Sandbox.WEST);
        JsonNode report = rejoinAtFirstWithoutAQuarantine(List.of(grown, trimmed), numbered("lost", 3));

        assertThat(report.path("aborted_transactions").findValuesAsText("first_offset"))
                .containsExactly("1");
        assertBothHold(undone, List.of());

        assertBothHold(List.of(grown), numbered("new", 5));
        assertBothHold(List.of(trimmed), List.of("new4=4"));
        assertBothHold(List.of(recreated), List.of("first=1"));
        assertThat(west.quarantined(grown)).containsExactly("0-3");
        assertThat(west.quarantined(trimmed)).containsExactly("0-3");
        assertThat(west.quarantined(recreated)).containsExactly("0-2");
    }

    @Test
    @Order(5)
    void aRollingRestartOfBothClustersLosesNoTransactionAndNothingInQuarantine() {
        List<TopicPartition> rolled = create(east, "rolled", 3);
        List<String> written = new ArrayList<>();
        Set<String> lost = Set.copyOf(exported(west));
        // Two records of the first case, of which its switchover aborted one. Nine of the fourth, with the one that its
        // lost commit had written before the cut.
        assertThat(lost).hasSize(11);

        for (int index = 0; index < 3; index++) {
            List<String> brokers = List.of("east/" + (101 + index), "west/" + (202 + index));
            written.add("during=" + index);
            var producer = begin(east, rolled, "during=" + index);
            brokers.forEach(sandbox::stop);
            producer.commitTransaction();
            assertThat(exported(west)).containsExactlyInAnyOrderElementsOf(lost);
            brokers.forEach(sandbox::launch);
            brokers.forEach(sandbox::start);
            List.of(east, west).forEach(Site::awaitInSync);
        }

        assertBothHold(rolled, written);
        sandbox.awaitPromotable(Sandbox.WEST);
        west.twinlog("verify");
    }

    @Test
    @Order(6)
    void aLinkTakesNoAddressThatLeadsToAnotherCluster() {
        JsonNode before = west.twinlog("link", "list").findValue("peer_bootstrap");

        CommandRun run = sandbox.run(
                Sandbox.WEST, "link", "alter", "--peer", sandbox.west().direct());

        assertThat(run.exitCode()).isNotZero();
        assertThat(run.stdout()).contains(sandbox.east().clusterId());
        assertThat(west.twinlog("link", "list").findValue("peer_bootstrap"))
                .isNotNull()
                .isEqualTo(before);
    }

    @Test
    @Order(7)
    void deletingTheLinkLeavesNoTransactionOpenOrTornOnTheStandby() {
        List<TopicPartition> ledger = new ArrayList<>(create(east, "ledger", 3));
        // After 9 s the isolated broker hands its partitions over, and the commit would cross. This one it must keep.
        ledger.add(east.create("ledger-alone", Map.of(), 102));
        begin(east, ledger, "whole=1").commitTransaction();
        assertBothHold(ledger, List.of("whole=1"));
        var half = begin(east, ledger, "half=1");
        var open = begin(east, ledger, "open=1");
        awaitMirrored(ledger);
        assertThat(ledger.stream()
                        .map(partition -> west.describe(partition).leader().id()))
                .containsExactlyInAnyOrder(202, 203, 203, 204);
        sandbox.isolate("west/203");
        half.commitTransaction();
        // The commit's marker reaches the partitions that the other brokers lead.
        eventually()
                .until(() -> west.twinlog("status").findValue("records_at_risk").asLong() > 0);

        east.twinlog("link", "delete");

        sandbox.heal("west/203");
        open.commitTransaction();
        for (TopicPartition partition : ledger) {
            west.write(partition, List.of("own=1"));
            assertThat(west.read(partition)).containsExactly("whole=1", "own=1");
            eventually()
                    .untilAsserted(
                            () -> assertThat(east.read(partition)).containsExactly("whole=1", "half=1", "open=1"));
        }
    }

    @Test
    @Order(8)
    void anOldWriterThatIsUnlinkedWithoutARejoinKeepsItsRecordsAndCanEndItsTransactions() {
        TopicPartition last = create(east, "last", 1).get(0);
        sandbox.link("--topics", "last");
        begin(east, List.of(last), "kept=1").commitTransaction();
        var open = begin(east, List.of(last), "open=1");
        var gone = east.producer(Map.of("transactional.id", "gone", "transaction.timeout.ms", 15_000));
        gone.initTransactions();
        gone.beginTransaction();
        Site.send(gone, last, "gone=1");
        gone.close(Duration.ZERO);
        west.twinlog("failover", "--depose-live-writer");
        west.twinlog("link", "delete");

        east.twinlog("link", "delete");

        open.abortTransaction();
        east.write(last, List.of("own=1"));
        eventually().untilAsserted(() -> assertThat(east.read(last)).containsExactly("kept=1", "own=1"));
    }

    /** With one of three brokers left, the quarantine takes nothing, and so nothing may be truncated. */
    private static JsonNode rejoinAtFirstWithoutAQuarantine(List<TopicPartition> partitions, List<String> suffix) {
        List<String> away = List.of("west/203", "west/204");
        away.forEach(sandbox::stop);
        var rejoin = CompletableFuture.supplyAsync(() -> west.twinlog("rejoin"));
        eventually().until(() -> west.twinlog("status").toString().contains("NOT_ENOUGH_REPLICAS"));
        partitions.forEach(
                partition -> assertThat(west.readWithSuffix(partition)).isEqualTo(suffix));
        away.forEach(sandbox::launch);
        away.forEach(sandbox::start);
        west.awaitInSync();
        return rejoin.join();
    }

    private static List<String> exported(Site site) {
        return sandbox.run(site.name(), "quarantine", "export")
                .orThrow()
                .stdout()
                .lines()
                .toList();
    }

    private static List<TopicPartition> create(Site site, String topic, int partitions) {
        site.create(new NewTopic(topic, partitions, (short) 3), partitions);
        return IntStream.range(0, partitions)
                .mapToObj(index -> new TopicPartition(topic, index))
                .toList();
    }

    private static void grow(Site site, TopicPartition last) {
        site.admin(admin -> admin.createPartitions(Map.of(last.topic(), NewPartitions.increaseTo(last.partition() + 1)))
                .all());
        eventually().until(() -> site.describe(last).leader() != null);
    }

    /** Leaves a transaction open that has written the record to each partition. */
    private static KafkaProducer<String, String> begin(Site site, List<TopicPartition> partitions, String record) {
        var producer =
                site.producer(Map.of("transactional.id", "id-" + PRODUCERS.size(), "transaction.timeout.ms", 600_000));
        PRODUCERS.add(producer);
        producer.initTransactions();
        producer.beginTransaction();
        partitions.forEach(partition -> Site.send(producer, partition, record));
        return producer;
    }

    private static void awaitMirrored(List<TopicPartition> partitions) {
        eventually()
                .until(() -> partitions.stream()
                        .allMatch(partition -> west.offset(partition, OffsetSpec.latest())
                                == east.offset(partition, OffsetSpec.latest())));
    }

    private static void assertBothHold(List<TopicPartition> partitions, List<String> records) {
        for (TopicPartition partition : partitions) {
            for (Site site : List.of(east, west)) {
                eventually()
                        .untilAsserted(() -> assertThat(site.read(partition)).isEqualTo(records));
            }
        }
    }

    private static void moveToOtherDisks(Site site, List<TopicPartition> partitions) {
        Map<TopicPartitionReplica, String> moves = new HashMap<>();
        for (Node broker : sandbox.cluster(site.name()).brokers()) {
            for (TopicPartition partition : partitions) {
                var replica = new TopicPartitionReplica(partition.topic(), partition.partition(), broker.id());
                moves.put(replica, broker.logDirs().get(broker.logDir().equals(site.disk(replica)) ? 1 : 0));
            }
        }
        site.moveReplicas(moves);
    }

    private static Set<TopicPartition> moving(Site site) {
        return site.admin(admin -> admin.listPartitionReassignments().reassignments())
                .keySet();
    }

    /** Reassigns every replica of one broker to another, those of Kafka's and Twinlog's own topics too. */
    private static void replace(Site site, int old, int added) {
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        site.describeAll()
                .forEach((name, topic) -> topic.partitions()
                        .forEach(partition -> moves.put(
                                new TopicPartition(name, partition.partition()),
                                Optional.of(new NewPartitionReassignment(partition.replicas().stream()
                                        .map(node -> node.id() == old ? added : node.id())
                                        .toList())))));
        site.admin(admin -> admin.alterPartitionReassignments(moves).all());
    }
}
