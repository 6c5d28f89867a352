package io.twinlog.transactions;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.apache.kafka.common.IsolationLevel.READ_COMMITTED;
import static org.apache.kafka.common.IsolationLevel.READ_UNCOMMITTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.utils.Utils;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** One pair of clusters through a failover and back. East uses Kafka's new transaction protocol, and west the old. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class WholeTransactionsIT {
    private static final String TRANSACTIONS = "__transaction_state";
    private static final Duration LIMIT = Duration.ofSeconds(60);

    @SuppressWarnings("NullAway.Init")
    private Sandbox sandbox;

    @BeforeAll
    void start(@TempDir Path dir) throws Exception {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().rttMs(20).withoutLink());
        try (Admin admin = admin(WEST)) {
            FeatureUpdate old = new FeatureUpdate((short) 1, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
            admin.updateFeatures(Map.of("transaction.version", old), new UpdateFeaturesOptions())
                    .all()
                    .get();
        }
        sandbox.link("--exclude-topics", "local.*");
    }

    @AfterAll
    void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void refusesATransactionThatSpansALinkAndAnUnlinkedTopic() throws Exception {
        Crash.createTopic(sandbox, EAST, new NewTopic("linked", 1, (short) 3));
        Crash.createTopic(sandbox, EAST, new NewTopic("local", 1, (short) 3));
        try (KafkaProducer<String, String> producer = Transfers.producer(sandbox, EAST, "spanning")) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("linked", "a", "a")).get();

            assertThatThrownBy(() -> producer.send(new ProducerRecord<>("local", "a", "a"))
                            .get())
                    .hasCauseInstanceOf(PolicyViolationException.class);

            producer.abortTransaction();
            for (String topic : List.of("local", "linked")) {
                producer.beginTransaction();
                producer.send(new ProducerRecord<>(topic, "b", "b"));
                producer.sendOffsetsToTransaction(offsetOf(topic), group());
                producer.commitTransaction();
            }
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("linked", "c", "c")).get();

            assertThatThrownBy(() -> producer.sendOffsetsToTransaction(offsetOf("local"), group()))
                    .hasStackTraceContaining("policy");
        }
        try (KafkaProducer<String, String> successor = Transfers.producer(sandbox, EAST, "spanning")) {
            successor.initTransactions();
        }
        try (Reader standby = new Reader(sandbox, WEST, "linked", READ_COMMITTED)) {
            Await.until(
                    LIMIT, () -> standby.toEnd().seen().contains("b"), () -> "The commit did not reach the standby.");
            assertThat(standby.seen()).containsExactly("b");
        }
    }

    @Test
    @Order(2)
    void refusesToCommitWhatCameToSpanALinkWhileItWasOpen() throws Exception {
        Crash.createTopic(sandbox, EAST, new NewTopic("local-for-now", 1, (short) 3));
        try (KafkaProducer<String, String> records = begun("two-topics");
                KafkaProducer<String, String> offsets = begun("topic-and-offsets");
                KafkaProducer<String, String> whole = begun("still-whole")) {
            for (KafkaProducer<String, String> producer : List.of(records, offsets, whole)) {
                String value = producer == whole ? "whole" : "spanning";
                producer.send(new ProducerRecord<>("local-for-now", value, value))
                        .get();
            }
            records.send(new ProducerRecord<>("local", "d", "d")).get();
            offsets.sendOffsetsToTransaction(offsetOf("local"), group());
            whole.sendOffsetsToTransaction(offsetOf("local-for-now"), group());

            sandbox.twinlog(EAST, "link", "alter", "--exclude-topics", "local");

            try (Reader standby = awaitTopic(WEST, "local-for-now")) {
                for (KafkaProducer<String, String> spanning : List.of(records, offsets)) {
                    assertThatThrownBy(spanning::commitTransaction).hasStackTraceContaining("TransactionAbortable");
                    spanning.abortTransaction();
                }
                whole.commitTransaction();
                Await.until(
                        LIMIT, () -> !standby.toEnd().seen().isEmpty(), () -> "The commit did not reach the standby.");
                assertThat(standby.seen()).containsExactly("whole");
            }
        }
    }

    @Test
    @Order(3)
    void refusesToCommitWhatSpansALinkAcrossAMoveOfItsCoordinator() throws Exception {
        try (KafkaProducer<String, String> producer = begun("moving")) {
            producer.sendOffsetsToTransaction(offsetOf("local"), group());
            moveCoordinator("moving");
            producer.send(new ProducerRecord<>("linked", "e", "e")).get();

            assertThatThrownBy(producer::commitTransaction).hasStackTraceContaining("TransactionAbortable");

            producer.abortTransaction();
        }
    }

    @Test
    @Order(4)
    void commitsReachTheStandbyWithoutBeingHeld() throws Exception {
        Crash.createTopic(sandbox, EAST, new NewTopic("free", 6, (short) 3));
        try (Transfers transfers = new Transfers(sandbox, EAST, "free", 6, 4);
                Reader standby = awaitTopic(WEST, "free")) {
            transfers.pace(Duration.ofMillis(50));
            transfers.awaitMore(50);
            standby.await(transfers.acknowledged());

            // The figure is 0 only after ten seconds with no round, and a point that stood still would ask for one.
            Await.until(
                    LIMIT,
                    () -> sandbox.twinlog(WEST, "status")
                                    .path("figures")
                                    .path("commit_hold_ms")
                                    .asLong(-1)
                            == 0,
                    () -> "The writer goes on holding commits.");

            transfers.awaitMore(10);
            standby.await(transfers.acknowledged());
        }
    }

    @Test
    @Order(5)
    void anOfflinePartitionHoldsBackOnlyTheTransactionsThatDependOnIt() throws Exception {
        // It is also the driver and a coordinator, so nothing that it knew can be relied on.
        Node doomed = sandbox.east().brokers().get(0);
        List<Integer> safe = List.of(sandbox.east().brokers().get(1).id());
        Crash.createTopic(sandbox, EAST, new NewTopic("busy", 6, (short) 3));
        Crash.createTopic(sandbox, EAST, new NewTopic("fragile", Map.of(0, List.of(doomed.id()), 1, safe)));
        try (Transfers transfers = new Transfers(sandbox, EAST, "busy", 6, 4);
                Reader busy = new Reader(sandbox, WEST, "busy", READ_COMMITTED);
                Reader fragile = new Reader(sandbox, WEST, "fragile", READ_COMMITTED);
                KafkaProducer<String, String> producer = Transfers.producer(sandbox, EAST, "stuck")) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.send(new ProducerRecord<>("fragile", 0, "stuck", "debit"));
            producer.send(new ProducerRecord<>("fragile", 1, "stuck", "credit"));
            producer.send(new ProducerRecord<>("linked", "stuck", "fee"));
            producer.sendOffsetsToTransaction(
                    Map.of(new TopicPartition("linked", 0), new OffsetAndMetadata(2)), group());
            producer.flush();
            sandbox.kill(doomed.name());
            producer.commitTransaction();
            transfers.awaitMore(200);

            busy.await(transfers.acknowledged());

            assertThat(fragile.toEnd().seen()).isEmpty();
            assertThat(standbyOffset()).isEqualTo(1);
            Await.until(
                    LIMIT,
                    () -> Replicas.thatServe(sandbox, WEST, "linked", READ_UNCOMMITTED, "stuck") == 3,
                    () -> "The record did not reach every replica.");
            assertThat(Replicas.thatServe(sandbox, WEST, "linked", READ_COMMITTED, "stuck"))
                    .isZero();
            Await.until(
                    LIMIT,
                    () -> sandbox.twinlog(WEST, "status")
                            .path("problems")
                            .toString()
                            .contains("fragile-0"),
                    () -> "The status does not name the partition.");

            sandbox.start(doomed.name());

            Await.until(
                    LIMIT,
                    () -> fragile.toEnd().seen().contains("stuck")
                            && Replicas.thatServe(sandbox, WEST, "linked", READ_COMMITTED, "stuck") == 3
                            && standbyOffset() == 2,
                    () -> "The commit never followed.");
        }
    }

    @Test
    @Order(6)
    void aFailoverKeepsEachTransactionWholeAndAllThatReadersSaw() throws Exception {
        failOverAfterACrash(EAST, "new-protocol");
    }

    @Test
    @Order(7)
    void theOldWritersCoordinatorsWriteNoMarkers() throws Exception {
        sandbox.start(EAST);

        sandbox.twinlog(EAST, "rejoin");

        try (Reader east = Crash.readSettled(sandbox, EAST, "new-protocol");
                Reader west = Crash.readSettled(sandbox, WEST, "new-protocol")) {
            assertThat(east.endOffsets()).isEqualTo(west.endOffsets());
            assertThat(east.seen()).isEqualTo(west.seen());
            assertThat(Brokers.transactions(sandbox, EAST))
                    .noneMatch(listed -> listed.transactionState().matches("Ongoing|Prepare.*"));
        }
    }

    @Test
    @Order(8)
    void theSameHoldsForTheOldProtocol() throws Exception {
        failOverAfterACrash(WEST, "old-protocol");
    }

    @Test
    @Order(9)
    void aSwitchoverThatAbortsWhatIsOpenKeepsEveryCommit() throws Exception {
        sandbox.start(WEST);
        sandbox.twinlog(WEST, "rejoin");
        try (Transfers transfers = new Transfers(sandbox, EAST, "busy", 6, 8)) {
            KafkaProducer<String, String> idler = Transfers.producer(sandbox, EAST, "idler");
            idler.initTransactions();
            idler.beginTransaction();
            idler.send(new ProducerRecord<>("busy", "open", "open")).get();
            transfers.awaitMore(100);

            sandbox.twinlog(WEST, "switchover", "--abort-open-transactions");

            idler.close(Duration.ZERO);
            try (Reader after = Crash.readSettled(sandbox, WEST, "busy")) {
                assertThat(after.torn()).isEmpty();
                assertThat(after.seen()).containsAll(transfers.acknowledged()).doesNotContain("open");
            }
        }
    }

    private void failOverAfterACrash(String writer, String topic) throws Exception {
        String standby = Sandbox.other(writer);
        sandbox.awaitPromotable(standby);
        Crash crash = Crash.of(sandbox, writer, topic);
        // A restarted broker has to find the uncovered markers in its logs.
        String restarted = sandbox.cluster(standby).brokers().get(1).name();
        sandbox.stop(restarted);
        sandbox.start(restarted);
        try (Reader committed = new Reader(sandbox, standby, topic, READ_COMMITTED);
                Reader uncommitted = new Reader(sandbox, standby, topic, READ_UNCOMMITTED)) {
            committed.toEnd();
            uncommitted.toEnd();
            assertThat(sandbox.twinlog(standby, "status")
                            .path("figures")
                            .path("records_at_risk")
                            .asLong())
                    .isPositive();

            JsonNode report = sandbox.twinlog(standby, "failover");

            try (Reader after = Crash.readSettled(sandbox, standby, topic)) {
                assertThat(after.torn()).isEmpty();
                assertThat(after.seen())
                        .containsAll(crash.settled())
                        .containsAll(committed.seen())
                        .doesNotContainAnyElementsOf(crash.late())
                        .doesNotContainAnyElementsOf(crash.aborted());
            }
            assertThat(report.path("aborted_transactions")).isNotEmpty();
            assertThat(report.path("partitions"))
                    .filteredOn(cut -> cut.path("topic").asText().equals(topic))
                    .hasSize(Crash.PARTITIONS)
                    .allSatisfy(cut -> assertThat(uncommitted
                                    .readUpTo()
                                    .get(new TopicPartition(
                                            topic, cut.path("partition").asInt())))
                            .isLessThanOrEqualTo(cut.path("cut_offset").asLong()));
        }
    }

    private KafkaProducer<String, String> begun(String transactionalId) {
        KafkaProducer<String, String> producer = Transfers.producer(sandbox, EAST, transactionalId);
        producer.initTransactions();
        producer.beginTransaction();
        return producer;
    }

    private Reader awaitTopic(String cluster, String topic) throws Exception {
        try (Admin admin = admin(cluster)) {
            Await.until(
                    LIMIT,
                    () -> admin.listTopics()
                            .names()
                            .toCompletionStage()
                            .toCompletableFuture()
                            .join()
                            .contains(topic),
                    () -> "The topic did not reach " + cluster + ".");
        }
        return new Reader(sandbox, cluster, topic, READ_COMMITTED);
    }

    /** Makes another replica the preferred leader of the ID's partition of the transaction log, and elects it. */
    private void moveCoordinator(String transactionalId) throws Exception {
        try (Admin admin = admin(EAST)) {
            List<TopicPartitionInfo> logs = admin.describeTopics(List.of(TRANSACTIONS))
                    .allTopicNames()
                    .get()
                    .get(TRANSACTIONS)
                    .partitions();
            TopicPartitionInfo log = logs.get(Utils.abs(transactionalId.hashCode()) % logs.size());
            List<Integer> replicas = log.replicas().stream()
                    .map(replica -> replica.id())
                    .sorted(Comparator.comparing(id -> id == log.leader().id()))
                    .toList();
            TopicPartition partition = new TopicPartition(TRANSACTIONS, log.partition());
            admin.alterPartitionReassignments(Map.of(partition, Optional.of(new NewPartitionReassignment(replicas))))
                    .all()
                    .get();
            admin.electLeaders(ElectionType.PREFERRED, Set.of(partition)).all().get();
            Await.until(
                    LIMIT,
                    () -> admin.describeTransactions(List.of(transactionalId))
                                    .description(transactionalId)
                                    .toCompletionStage()
                                    .toCompletableFuture()
                                    .join()
                                    .coordinatorId()
                            == replicas.get(0),
                    () -> "The coordinator did not move.");
        }
    }

    private long standbyOffset() {
        try (Admin admin = admin(WEST)) {
            return admin.listConsumerGroupOffsets(group().groupId())
                    .partitionsToOffsetAndMetadata()
                    .toCompletionStage()
                    .toCompletableFuture()
                    .join()
                    .getOrDefault(new TopicPartition("linked", 0), new OffsetAndMetadata(0))
                    .offset();
        }
    }

    private static Map<TopicPartition, OffsetAndMetadata> offsetOf(String topic) {
        return Map.of(new TopicPartition(topic, 0), new OffsetAndMetadata(1));
    }

    @SuppressWarnings("removal")
    private static ConsumerGroupMetadata group() {
        return new ConsumerGroupMetadata("pipeline");
    }

    private Admin admin(String cluster) {
        return Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()));
    }
}
