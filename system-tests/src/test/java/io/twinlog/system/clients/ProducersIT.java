package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Transactors.send;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Internal;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.GroupListing;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.RecordsToDelete;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.acl.AccessControlEntry;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.acl.AclPermissionType;
import org.apache.kafka.common.errors.GroupAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.errors.TransactionAbortableException;
import org.apache.kafka.common.message.FetchResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.PatternType;
import org.apache.kafka.common.resource.ResourcePattern;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/**
 * What single producers meet at each step of one story: east writes, switches over to west, is failed back to while
 * west is isolated, and switches over again. The link covers only the names that start with "linked".
 */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ProducersIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String TRANSFERS = "linked-transfers";
    private static final String SEQUENCES = "linked-sequences";
    private static final String PROBES = "linked-probes";
    private static final long GAPPED = 900_001;
    private static final long GAPPED_LATER = 900_002;
    private static final long PROBER = 900_003;

    private final List<KafkaProducer<String, String>> producers = new ArrayList<>();
    private final Map<String, TransactionDescription> committing = new HashMap<>();
    private Sandbox sandbox;
    private Wire east;
    private Wire west;
    private KafkaProducer<String, String> spanning;
    private KafkaProducer<String, String> zombie;
    private KafkaProducer<String, String> sleeper;
    private KafkaProducer<String, String> bornLate;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .withoutLink()
                        .setting("authorizer.class.name", "org.apache.kafka.metadata.authorizer.StandardAuthorizer")
                        .setting("allow.everyone.if.no.acl.found", "true"));
        east = new Wire(sandbox.east().direct());
        west = new Wire(sandbox.west().direct());
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            get(admin.createTopics(Stream.of(TRANSFERS, SEQUENCES, PROBES, "local")
                            .map(name -> new NewTopic(name, 1, (short) 3))
                            .toList())
                    .all());
        }
        spanning = producer(sandbox.east().direct(), Map.of("transactional.id", "spanning"));
        spanning.initTransactions();
        spanning.beginTransaction();
        send(spanning, "local", "spanning");
        send(spanning, TRANSFERS, "spanning");
        sandbox.link("--topics=linked.*", "--groups=linked.*");
    }

    @AfterAll
    void stop() {
        producers.forEach(producer -> producer.close(Duration.ZERO));
        Stream.of(east, west).filter(Objects::nonNull).forEach(Wire::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    @Test
    @Order(0)
    void aTransactionThatTheNewLinkSplitCannotCommit() {
        assertThatThrownBy(spanning::commitTransaction).isInstanceOf(TransactionAbortableException.class);
        spanning.abortTransaction();
    }

    @Test
    @Order(1)
    void theStandbysDirectListenerServesReadsAndRefusesChangesForGood() {
        send(producer(sandbox.east().direct(), Map.of()), PROBES, "first");

        assertThatThrownBy(() -> send(producer(sandbox.west().direct(), Map.of()), PROBES, "refused"))
                .hasRootCauseInstanceOf(PolicyViolationException.class)
                .hasMessageContaining("not the writer of link main");
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.west().direct()))) {
            assertThatThrownBy(() -> get(
                            admin.deleteRecords(Map.of(new TopicPartition(PROBES, 0), RecordsToDelete.beforeOffset(-1)))
                                    .all()))
                    .isInstanceOf(PolicyViolationException.class);
        }
        Await.until(LIMIT, () -> values(WEST, PROBES).equals(List.of("first")), () -> "west does not serve the record");
    }

    @Test
    @Order(2)
    void twinlogsTopicsAreOutOfReachAndOutOfPatterns() {
        String direct = sandbox.west().direct();
        String own;
        try (Admin admin = Admin.create(sandbox.clientSettings(direct))) {
            own = get(admin.listTopics(new ListTopicsOptions().listInternal(true))
                            .names())
                    .stream()
                    .filter(Internal::isTwinlogs)
                    .findFirst()
                    .orElseThrow();
            assertThat(get(admin.listTopics().names())).noneMatch(Internal::isTwinlogs);
        }

        assertThatThrownBy(() -> send(producer(direct, Map.of()), own, "refused"))
                .hasRootCauseInstanceOf(TopicAuthorizationException.class);
        assertThatThrownBy(() -> Stored.readAll(direct, own)).isInstanceOf(TopicAuthorizationException.class);
    }

    @Test
    @Order(3)
    void aFollowingListenerServesOnlyItsLink() {
        for (String listeners : List.of(sandbox.east().clients(), sandbox.west().clients())) {
            assertThatThrownBy(() -> send(producer(listeners, Map.of()), "local", "refused"))
                    .hasRootCauseInstanceOf(TopicAuthorizationException.class);
            try (Admin admin = Admin.create(sandbox.clientSettings(listeners))) {
                assertThat(get(admin.listTopics().names())).containsExactlyInAnyOrder(TRANSFERS, SEQUENCES, PROBES);
                assertThatThrownBy(() ->
                                get(admin.listConsumerGroupOffsets("local").all()))
                        .isInstanceOf(GroupAuthorizationException.class);
            }
        }
    }

    @Test
    @Order(4)
    void clientsThatKnowOnlyTheStandbyReachTheWriter() {
        // Under this name the admin client is not recognised, and is told of the standby's brokers too.
        try (Admin admin =
                Admin.create(Map.of("bootstrap.servers", sandbox.west().clients(), "client.id", "tool"))) {
            get(admin.createTopics(List.of(new NewTopic("linked-new", 1, (short) 3)))
                    .all());
            send(producer(sandbox.west().clients(), Map.of()), "linked-new", "sent");
            get(admin.alterConsumerGroupOffsets(
                            "linked-group", Map.of(new TopicPartition(PROBES, 0), new OffsetAndMetadata(1)))
                    .all());

            assertThat(get(admin.describeCluster().clusterId()))
                    .isEqualTo(sandbox.east().clusterId());
            assertThat(get(admin.listGroups().all()))
                    .extracting(GroupListing::groupId)
                    .containsExactly("linked-group");
        }
        assertThat(values(EAST, "linked-new")).containsExactly("sent");
    }

    @Test
    @Order(5)
    void aSwitchoverAbortsNothing() {
        zombie = transactor("twice");
        sleeper = transactor("twice");
        KafkaProducer<String, String> idle = transactor("idle");
        KafkaProducer<String, String> open = transactor("open");
        commit(sleeper, "sleeper before");
        // An abort that ended before the cut is none of the cut's.
        idle.beginTransaction();
        send(idle, TRANSFERS, "idle, aborted");
        idle.abortTransaction();
        commit(idle, "idle before");
        open.beginTransaction();
        send(open, TRANSFERS, "open, first half");

        sandbox.awaitPromotable(WEST);
        FetchResponseData.PartitionData parked =
                east.fetchAcross(PROBES, sandbox.east(), () -> sandbox.twinlog(WEST, "switchover"));

        // A standby's epochs are above the writer's: a client that heard one would never move.
        assertThat(parked.currentLeader().leaderEpoch()).isEqualTo(-1);
        commit(idle, "idle after");
        send(open, TRANSFERS, "open after");
        open.commitTransaction();
        assertThat(transfers(WEST, "open after"))
                .containsExactly("sleeper before", "idle before", "open, first half", "idle after", "open after");
    }

    @Test
    @Order(6)
    void anIsolatedWriterRefusesWritesBeforeTheOtherTakesAny() {
        for (long producerId : List.of(GAPPED, GAPPED_LATER)) {
            assertThat(west.produceUntilAnswered(SEQUENCES, producerId, 0).errorCode())
                    .isZero();
        }
        commitByHand("survived-5", 5);
        commitByHand("survived-4", 4);
        // The standby shows a commit only once a failover would keep it.
        transfers(EAST, "survived-4");
        Await.until(LIMIT, () -> values(EAST, SEQUENCES).size() == 2, () -> "east lacks the first batches");
        sandbox.awaitPromotable(EAST);
        sandbox.cut(WEST, EAST);
        for (long producerId : List.of(GAPPED, GAPPED_LATER)) {
            assertThat(west.produceUntilAnswered(SEQUENCES, producerId, 1).errorCode())
                    .isZero();
        }
        commitByHand("lost", 5);
        bornLate = transactor("born-late");
        commit(bornLate, "lost too");
        // It has written to the other cluster, so a final refusal could make it number a stored batch anew.
        assertThat(east.produce(SEQUENCES, GAPPED, 2, -1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

        // A broker that starts while the line is cut must not make its clients forget the standby.
        sandbox.stop(WEST + "/203");
        sandbox.start(WEST + "/203");
        west.disconnect();
        String restarted = sandbox.west().clients().split(",")[2];
        Await.until(LIMIT, () -> listsEast(restarted), () -> "the restarted broker does not list the standby");

        sandbox.isolate(WEST);
        CompletableFuture<?> failover = CompletableFuture.runAsync(() -> sandbox.twinlog(EAST, "failover"));

        // A consumer that learned the new epoch sooner could still take an offset from west, and never check it.
        Await.until(
                LIMIT, () -> failover.isCompletedExceptionally() || isToldBand(EAST, 3), () -> "east has not opened");
        assertThat(west.produce(PROBES, PROBER, 0, 1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        Futures.await(failover);
        assertThat(Stored.readOldWriter(sandbox.west().direct(), PROBES))
                .extracting(Stored::value)
                .containsExactly("first");
        // One of west's stays listed for the next failover, but under an ID to which no client has a socket.
        assertThat(Wire.metadata(sandbox.east().clients().split(",")[0], PROBES).brokersById())
                .containsKeys(101, 102, 103)
                .doesNotContainKeys(201, 202, 203)
                .hasSize(4);
        // Even a client that knows only west, and has lost every connection, is shown the way out.
        MetadataResponse wayOut = Wire.metadata(sandbox.west().clients().split(",")[0], PROBES);
        assertThat(wayOut.brokersById()).containsKeys(101, 102, 103);
        assertThat(wayOut.buildCluster().availablePartitionsForTopic(PROBES)).isEmpty();
    }

    @Test
    @Order(7)
    void aGapIsCrossedOnceAndNotByABatchThatOvertookARefusedOne() {
        // This connection had batch 2 refused while east was the standby.
        assertThat(east.produce(SEQUENCES, GAPPED, 3, -1).errorCode()).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

        assertThat(east.produceUntilAnswered(SEQUENCES, GAPPED, 0).baseOffset()).isZero();
        assertThat(east.produceUntilAnswered(SEQUENCES, GAPPED, 2).baseOffset()).isEqualTo(2);
        assertThat(east.produceUntilAnswered(SEQUENCES, GAPPED, 4).errorCode())
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        assertThat(values(EAST, SEQUENCES)).containsExactly("0", "0", "2");
    }

    @Test
    @Order(8)
    void aRepeatedCommitSucceedsExactlyIfItSurvivedAlsoAfterItsCoordinatorMoved() {
        String coordinator = EAST + "/" + east.coordinator("survived-5").id();
        sandbox.stop(coordinator);
        sandbox.start(coordinator);
        east.disconnect();

        assertThat(east.commit(committing.get("survived-5"), "survived-5", 5)).isEqualTo(Errors.NONE);
        assertThat(east.commit(committing.get("survived-4"), "survived-4", 4))
                .as("in the first protocol it could be a lost one")
                .isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(east.commit(committing.get("lost"), "lost", 5)).isEqualTo(Errors.TRANSACTION_ABORTABLE);
        bornLate.beginTransaction();
        assertAbortsAndGoesOn(bornLate, "born late");
        assertThat(transfers(EAST, "born late"))
                .contains("survived-5", "survived-4")
                .noneMatch(one -> one.startsWith("lost"));
    }

    @Test
    @Order(9)
    void producersThatSleptThroughEveryFlipAreStillToldApart() {
        sandbox.heal(WEST);
        sandbox.twinlog(WEST, "rejoin");
        sandbox.twinlog(WEST, "switchover");

        zombie.beginTransaction();
        assertThatThrownBy(() -> send(zombie, TRANSFERS, "zombie")).isInstanceOf(RuntimeException.class);
        assertThatThrownBy(zombie::abortTransaction).isInstanceOf(ProducerFencedException.class);
        sleeper.beginTransaction();
        assertAbortsAndGoesOn(sleeper, "sleeper after");
        assertThat(west.commit(committing.get("survived-5"), "survived-5", 5)).isEqualTo(Errors.NONE);
        assertThat(west.commit(committing.get("lost"), "lost", 5)).isNotEqualTo(Errors.NONE);
        assertThat(west.produceUntilAnswered(SEQUENCES, GAPPED_LATER, 2).baseOffset())
                .isEqualTo(3);
        assertThat(transfers(WEST, "sleeper after")).doesNotContain("zombie", "lost", "second half");
    }

    @Test
    @Order(10)
    void aRedirectIsGivenUnderTheClientsOwnAcls() {
        ResourcePattern secret = new ResourcePattern(ResourceType.TOPIC, "linked-secret", PatternType.LITERAL);
        String standby = sandbox.east().clients().split(",")[0];
        try (Admin admin = Admin.create(sandbox.clientSettings(sandbox.clients()))) {
            get(admin.createTopics(List.of(new NewTopic(secret.name(), 1, (short) 3)))
                    .all());
            Await.until(LIMIT, () -> partitionsShown(standby, secret.name()) == 1, () -> "no redirect before the ACL");
            get(admin.createAcls(List.of(new AclBinding(
                            secret,
                            new AccessControlEntry("User:ANONYMOUS", "*", AclOperation.ALL, AclPermissionType.DENY))))
                    .all());
        }
        Await.until(LIMIT, () -> partitionsShown(standby, secret.name()) == 0, () -> "the standby ignores the ACL");
        // Its copy of the ACLs may be out of date, so only the writer's refusal is final.
        assertThat(Wire.metadata(standby, secret.name()).errors())
                .containsExactly(Map.entry(secret.name(), Errors.LEADER_NOT_AVAILABLE));

        MetadataResponse redirect = Wire.metadata(standby, PROBES);
        assertThat(redirect.errors()).isEmpty();
        assertThat(redirect.clusterId()).isEqualTo(sandbox.west().clusterId());
        assertThat(redirect.brokers()).hasSize(6);
    }

    @Test
    @Order(11)
    void checkNamesProducersThatAFlipWouldStrand() {
        send(producer(sandbox.west().direct(), Map.of("client.id", "left-behind")), PROBES, "direct");

        assertThat(sandbox.run(WEST, "check").json().get("problems"))
                .filteredOn(problem -> problem.path("code").asText().equals("direct-producers"))
                .anyMatch(problem -> problem.path("text").asText().contains("left-behind"));
    }

    @Test
    @Order(12)
    void aRefusedWriteOpensNoTransactionOnTheStandby() {
        KafkaProducer<String, String> stranded =
                producer(sandbox.east().direct(), Map.of("transactional.id", "stranded"));
        stranded.initTransactions();
        stranded.beginTransaction();

        assertThatThrownBy(() -> send(stranded, TRANSFERS, "refused"))
                .hasRootCauseInstanceOf(PolicyViolationException.class);
        assertThat(east.describe("stranded").topicPartitions()).isEmpty();
    }

    @Test
    @Order(13)
    void aNewInstanceOnTheStandbyDoesNotShareTheWritersProducerId() {
        long carried = west.describe("born-late").producerId();
        sandbox.awaitPromotable(EAST);
        assertThat(east.describe("born-late").producerId()).isEqualTo(carried);

        producer(sandbox.east().direct(), Map.of("transactional.id", "born-late"))
                .initTransactions();

        assertThat(east.describe("born-late").producerId()).isNotEqualTo(carried);
    }

    private static int partitionsShown(String address, String topic) {
        return Wire.metadata(address, topic)
                .data()
                .topics()
                .find(topic)
                .partitions()
                .size();
    }

    private boolean isToldBand(String cluster, int band) {
        try {
            var topic = Wire.metadata(sandbox.cluster(cluster).clients().split(",")[0], PROBES)
                    .data()
                    .topics()
                    .find(PROBES);
            return EpochBands.bandOf(topic.partitions().get(0).leaderEpoch()) == band;
        } catch (NoAnswer hungUp) {
            return false;
        }
    }

    private void assertAbortsAndGoesOn(KafkaProducer<String, String> producer, String next) {
        assertThatThrownBy(() -> send(producer, TRANSFERS, "second half"))
                .hasRootCauseInstanceOf(TransactionAbortableException.class);
        producer.abortTransaction();
        commit(producer, next);
    }

    /** Commits on west in the given version of the protocol; the producer itself never hears of it. */
    private void commitByHand(String transactionalId, int version) {
        KafkaProducer<String, String> producer = transactor(transactionalId);
        producer.beginTransaction();
        send(producer, TRANSFERS, transactionalId);
        committing.put(transactionalId, west.describe(transactionalId));
        assertThat(west.commit(committing.get(transactionalId), transactionalId, version))
                .isEqualTo(Errors.NONE);
    }

    private List<String> transfers(String cluster, String last) {
        Await.until(LIMIT, () -> values(cluster, TRANSFERS).contains(last), () -> cluster + " does not show " + last);
        return values(cluster, TRANSFERS);
    }

    private List<String> values(String cluster, String topic) {
        return Stored.readAll(sandbox.cluster(cluster).direct(), topic).stream()
                .map(Stored::value)
                .toList();
    }

    private KafkaProducer<String, String> transactor(String transactionalId) {
        KafkaProducer<String, String> producer =
                producer(sandbox.clients(), Map.of("transactional.id", transactionalId));
        producer.initTransactions();
        return producer;
    }

    private KafkaProducer<String, String> producer(String bootstrapServers, Map<String, Object> more) {
        Map<String, Object> settings = new HashMap<>(sandbox.clientSettings(bootstrapServers));
        settings.putAll(more);
        producers.add(new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer()));
        return producers.get(producers.size() - 1);
    }

    private static void commit(KafkaProducer<String, String> producer, String value) {
        Transactors.commit(producer, TRANSFERS, value);
    }

    /** A broker opens its listeners one after another, so this one may still be closed when another already serves. */
    private boolean listsEast(String address) {
        try {
            // A standby that does not answer is listed under aliases.
            return Wire.metadata(address, PROBES).brokers().stream()
                    .map(node -> node.host() + ":" + node.port())
                    .toList()
                    .containsAll(List.of(sandbox.east().clients().split(",")));
        } catch (NoAnswer e) {
            return false;
        }
    }
}
