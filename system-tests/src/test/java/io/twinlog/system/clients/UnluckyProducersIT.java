package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Transactors.commit;
import static io.twinlog.system.clients.Transactors.commitAfterFlip;
import static io.twinlog.system.clients.Transactors.send;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Await;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.TransactionDescription;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ProducerFencedException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Producers whose timing is the worst, in one story: east switches over to west, is failed back to, and west rejoins. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class UnluckyProducersIT {
    private static final Duration LIMIT = Duration.ofSeconds(60);
    private static final String TRANSFERS = "transfers";
    private static final String SEQUENCES = "sequences";
    private static final String UNTOUCHED = "untouched";
    private static final String OFFLINE = "coordinator-offline";
    private static final String BUMPED = "bumped";
    private static final String BUMPED_EARLY = "bumped-early";
    private static final String LAST_BROKER = EAST + "/103";
    private static final List<Errors> FENCED = List.of(Errors.PRODUCER_FENCED, Errors.INVALID_PRODUCER_ID_MAPPING);
    private static final int OLD_END = 4;
    private static final long LATE = 900_001;
    private static final long CROWD = 900_002;
    private static final long NEW_JAVA = 900_003;
    private static final long NEW_OTHER = 900_004;

    private final Map<String, TransactionDescription> identities = new HashMap<>();
    private Sandbox sandbox;
    private Transactors transactors;
    private Wire east;
    private Wire west;
    private Wire westAsJava;
    private KafkaProducer<String, String> zombie;
    private KafkaProducer<String, String> successor;
    private KafkaProducer<String, String> offline;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous());
        transactors = new Transactors(sandbox);
        east = new Wire(sandbox.east().direct());
        west = new Wire(sandbox.west().direct());
        westAsJava = new Wire(sandbox.west().direct(), true);
        try (Admin admin = admin(EAST)) {
            get(admin.createTopics(Stream.of(TRANSFERS, SEQUENCES, UNTOUCHED)
                            .map(name -> new NewTopic(name, 1, (short) 3))
                            .toList())
                    .all());
        }
    }

    @AfterAll
    void stop() {
        Optional.ofNullable(transactors).ifPresent(Transactors::close);
        Stream.of(east, west, westAsJava).filter(Objects::nonNull).forEach(Wire::close);
        Optional.ofNullable(sandbox).ifPresent(Sandbox::close);
    }

    /** An abort that the old writer completes after it has handed over leaves this state, but only in a race. */
    @Test
    @Order(1)
    void aProducerThatTheCutAbortedGoesOnAlthoughItsCoordinatorShowedItIdle() throws Exception {
        KafkaProducer<String, String> stuck = transactors.start("stuck", 1);
        commit(stuck, TRANSFERS, "stuck before");
        awaitTransfer(EAST, "stuck before");
        verifyPartitions(false);
        Await.until(
                LIMIT,
                () -> east.produce(TRANSFERS, east.describe("stuck"), "stuck", 1) == Errors.NONE,
                () -> "east still verifies");
        assertThat(problems(EAST)).contains("transaction-verification");
        verifyPartitions(true);
        transactors.start("idle", 1);
        takeAnEpochUnheard(east, BUMPED_EARLY);
        east.produceUntilAnswered(SEQUENCES, CROWD, 0);
        east.produceUntilAnswered(SEQUENCES, LATE, 0);
        IntStream.range(1, 1500).forEach(sequence -> east.produce(SEQUENCES, CROWD, sequence, 1));
        sandbox.awaitPromotable(WEST);
        assertThat(west.produce(SEQUENCES, NEW_OTHER, 0, -1).errorCode()).isNotZero();

        sandbox.twinlog(WEST, "switchover", "--abort-open-transactions");

        commitAfterFlip(stuck, TRANSFERS, "stuck after");
        assertThat(awaitTransfer(WEST, "stuck after")).containsExactly("stuck before", "stuck after");
    }

    @Test
    @Order(2)
    void anUnknownProducersSecondBatchNeverOvertakesItsFirst() {
        // This connection had the first refused. Taking the second would tell librdkafka that both are stored.
        assertThat(west.produce(SEQUENCES, NEW_OTHER, 1, -1).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());
        assertThat(westAsJava.produceUntilAnswered(SEQUENCES, NEW_JAVA, 1).errorCode())
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());

        for (int sequence = 0; sequence < 2; sequence++) {
            assertThat(west.produceUntilAnswered(SEQUENCES, NEW_OTHER, sequence).errorCode())
                    .isZero();
            assertThat(westAsJava
                            .produceUntilAnswered(SEQUENCES, NEW_JAVA, sequence)
                            .errorCode())
                    .isZero();
        }
    }

    @Test
    @Order(2)
    void aProducerThatNeverHeardOfItsNextEpochOutlastsASwitchover() {
        TransactionDescription old = identities.get(BUMPED_EARLY);

        assertThat(west.renew(BUMPED_EARLY, old.producerId(), old.producerEpoch() - 1, 1)
                        .error())
                .as("the instance before it")
                .isEqualTo(Errors.PRODUCER_FENCED);
        assertThat(west.renew(BUMPED_EARLY, old.producerId(), old.producerEpoch(), 1))
                .isEqualTo(new Wire.Given(Errors.NONE, old.producerId(), old.producerEpoch() + 1));
    }

    @Test
    @Order(3)
    void anotherClientIsToldOfAGapOnlyOnAConnectionThatHadNoBatchRefused() {
        assertThat(west.produceUntilAnswered(SEQUENCES, NEW_OTHER, 9).errorCode())
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
        long stored = west.produceUntilAnswered(SEQUENCES, NEW_OTHER, 2).baseOffset();
        assertThat(west.produce(SEQUENCES, NEW_OTHER, 3, 2).errorCode()).isEqualTo(Errors.INVALID_REQUIRED_ACKS.code());

        assertThat(west.produce(SEQUENCES, NEW_OTHER, 4, -1).errorCode())
                .isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER.code());

        for (int sequence = 2; sequence <= 4; sequence++) {
            assertThat(west.produceUntilAnswered(SEQUENCES, NEW_OTHER, sequence).baseOffset())
                    .isEqualTo(stored + sequence - 2);
        }
    }

    @Test
    @Order(3)
    void theSameHoldsInATransactionOfTheFirstProtocol() {
        TransactionDescription idle = west.describe("idle");
        assertThat(west.begin(idle, "idle", UNTOUCHED)).isEqualTo(Errors.NONE);

        assertThat(westAsJava.produce(UNTOUCHED, idle, "idle", 1)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        assertThat(west.produce(UNTOUCHED, LATE, 0, 2).errorCode()).isEqualTo(Errors.INVALID_REQUIRED_ACKS.code());
        assertThat(west.produce(UNTOUCHED, idle, "idle", 1)).isEqualTo(Errors.NOT_LEADER_OR_FOLLOWER);
        west.disconnect();
        assertThat(westAsJava.produce(UNTOUCHED, idle, "idle", 0)).isEqualTo(Errors.NONE);
        assertThat(westAsJava.produce(UNTOUCHED, idle, "idle", 1)).isEqualTo(Errors.NONE);
        assertThat(west.commit(idle, "idle", OLD_END)).isEqualTo(Errors.NONE);
    }

    @Test
    @Order(4)
    void aRetryGetsItsOffsetAlthoughKafkaHasForgottenTheBatch() {
        IntStream.rangeClosed(1, 6).forEach(sequence -> westAsJava.produceUntilAnswered(SEQUENCES, LATE, sequence));

        var retry = westAsJava.produceUntilAnswered(SEQUENCES, LATE, 0);

        assertThat(retry.errorCode()).isZero();
        assertThat(retry.baseOffset()).isEqualTo(1);
        assertThat(westAsJava
                        .produceUntilAnswered(SEQUENCES, LATE, 0, "another producer's")
                        .errorCode())
                .as("a new record with the same ID and sequence")
                .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
    }

    @Test
    @Order(5)
    void aFailoverOpensWithoutACoordinatorThatIsOffline() throws Exception {
        sandbox.awaitPromotable(EAST);
        zombie = transactors.start("taken-over", 2);
        commit(zombie, TRANSFERS, "zombie before");
        offline = transactors.start(OFFLINE, 2);
        offline.beginTransaction();
        send(offline, TRANSFERS, "offline before");
        identities.put(OFFLINE, west.describe(OFFLINE));
        offline.commitTransaction();
        Map<String, KafkaProducer<String, String>> old = new HashMap<>();
        for (String id : List.of("repeats", "goes-on")) {
            old.put(id, transactors.start(id, 1));
            commit(old.get(id), TRANSFERS, id);
            identities.put(id, west.describe(id));
        }
        for (String id : List.of("unanswered-1", "unanswered-2")) {
            transactors.start(id, 1);
            commit(transactors.start(id, 1), TRANSFERS, id);
            identities.put(id, west.describe(id));
        }
        takeAnEpochUnheard(west, BUMPED);
        // A commit in the same partition of the transaction log shows when that epoch has crossed.
        String neighbour = IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> "neighbour-" + n)
                .filter(id -> west.transactionLog(id).equals(west.transactionLog(BUMPED)))
                .findFirst()
                .orElseThrow();
        commit(transactors.start(neighbour, 2), TRANSFERS, "neighbour");
        awaitTransfer(EAST, "neighbour");
        placeCoordinator(OFFLINE, List.of(103));
        east.place(shadowOfAnotherCoordinator(), List.of(103));
        sandbox.stop(LAST_BROKER);
        sandbox.awaitPromotable(EAST);
        sandbox.cut(WEST, EAST);
        successor = transactors.start("taken-over", 2);
        transactors.start("unanswered-unknown", 1);
        transactors.start("unanswered-unknown", 1);
        identities.put("unanswered-unknown", west.describe("unanswered-unknown"));
        old.get("goes-on").beginTransaction();
        send(old.get("goes-on"), TRANSFERS, "lost");
        sandbox.kill(WEST);

        sandbox.twinlog(EAST, "failover");

        east.disconnect();
        assertThat(east.produceUntilAnswered(SEQUENCES, LATE, 7).errorCode()).isZero();
        Await.until(
                LIMIT,
                () -> problems(EAST).contains("transactions-unsettled"),
                () -> "check is silent about a coordinator without its shadow");
    }

    @Test
    @Order(6)
    void thatCoordinatorKnowsTheOldWritersProducersOnceItIsBack() {
        sandbox.start(LAST_BROKER);
        Brokers.awaitTopic(sandbox, EAST, "__transaction_state");

        assertThat(east.commit(identities.get(OFFLINE), OFFLINE, 5)).isEqualTo(Errors.NONE);
        commitAfterFlip(offline, TRANSFERS, "offline after");
        assertThat(awaitTransfer(EAST, "offline after")).containsOnlyOnce("offline before", "offline after");
    }

    @Test
    @Order(7)
    void anInstanceWhoseTakeOverWasLostStillFencesTheZombieThatCameFirst() {
        commitAfterFlip(zombie, TRANSFERS, "zombie first");

        commitAfterFlip(successor, TRANSFERS, "successor");

        zombie.beginTransaction();
        assertThatThrownBy(() -> send(zombie, TRANSFERS, "zombie again")).isInstanceOf(KafkaException.class);
        assertThatThrownBy(zombie::abortTransaction).isInstanceOf(ProducerFencedException.class);
        assertThat(awaitTransfer(EAST, "successor")).doesNotContain("zombie again");
    }

    @Test
    @Order(8)
    void aCommitThatCannotBeJudgedIsNotConfirmedAndTheRejoinSaysIfItWasLost() {
        for (String id : List.of("repeats", "goes-on")) {
            assertThat(east.commit(identities.get(id), id, OLD_END)).isEqualTo(Errors.PRODUCER_FENCED);
        }
        sandbox.heal(WEST);
        sandbox.start(WEST);

        JsonNode report = sandbox.twinlog(WEST, "rejoin");

        assertThat(sandbox.twinlog(EAST, "history").path("events"))
                .filteredOn(event -> event.path("kind").asText().equals("doubtful-commit"))
                .extracting(
                        event -> event.path("commit").path("transactional_id").asText())
                .containsExactlyInAnyOrder("repeats", "goes-on");
        assertThat(report.get("lost_commits")).extracting(JsonNode::asText).containsExactly("goes-on");
    }

    @ParameterizedTest
    @CsvSource({"unanswered-1, 1", "unanswered-2, 2", "unanswered-unknown, 1"})
    @Order(9)
    void theNextCoordinatorRepeatsANewIdentityToItsOwnerAlone(String id, int protocol) throws Exception {
        long oldId = identities.get(id).producerId();
        int epoch = identities.get(id).producerEpoch();
        Wire.Given lost = east.renew(id, oldId, epoch, protocol);
        assertThat(lost.error()).isEqualTo(Errors.NONE);
        assertThat(lost.producerId()).isNotEqualTo(oldId);

        moveCoordinator(id);

        assertThat(east.renew(id, oldId, epoch, protocol)).isEqualTo(lost);
        assertThat(east.renew(id, oldId, epoch - 1, protocol).error())
                .as("a zombie")
                .isIn(FENCED);
        assertThat(east.renew(id, oldId + 1, epoch, protocol).error())
                .as("a stranger")
                .isIn(FENCED);

        KafkaProducer<String, String> next = transactors.start(id, protocol);
        assertThat(east.renew(id, oldId, epoch, protocol).error())
                .as("after a new instance")
                .isIn(FENCED);
        moveCoordinator(id);
        assertThat(east.renew(id, oldId, epoch, protocol).error())
                .as("and another move")
                .isIn(FENCED);
        commit(next, TRANSFERS, id + " next");
    }

    @Test
    @Order(10)
    void aProducerThatNeverHeardOfItsNextEpochOutlastsAFailoverAndAMoveButNoNewInstance() throws Exception {
        TransactionDescription old = identities.get(BUMPED);
        assertThat(east.renew(BUMPED, old.producerId(), old.producerEpoch() - 1, 1)
                        .error())
                .as("the instance before it")
                .isEqualTo(Errors.PRODUCER_FENCED);
        Wire.Given held = east.renew(BUMPED, old.producerId(), old.producerEpoch(), 1);
        assertThat(held.error()).as("after the failover").isEqualTo(Errors.NONE);
        Wire.Given lost = east.renew(BUMPED, held.producerId(), held.epoch(), 1);
        assertThat(lost).isEqualTo(new Wire.Given(Errors.NONE, held.producerId(), held.epoch() + 1));

        moveCoordinator(BUMPED);

        assertThat(east.renew(BUMPED, held.producerId(), held.epoch(), 1)).isEqualTo(lost);
        KafkaProducer<String, String> next = transactors.start(BUMPED, 1);
        moveCoordinator(BUMPED);
        assertThat(List.of(held, lost))
                .allMatch(zombie -> east.renew(BUMPED, zombie.producerId(), zombie.epoch(), 1)
                                .error()
                        == Errors.PRODUCER_FENCED);
        commit(next, TRANSFERS, "bumped next");
    }

    private void takeAnEpochUnheard(Wire writer, String id) throws Exception {
        transactors.start(id, 1);
        transactors.start(id, 1);
        TransactionDescription held = writer.describe(id);
        identities.put(id, held);
        assertThat(writer.renew(id, held.producerId(), held.producerEpoch(), 1).epoch())
                .isEqualTo(held.producerEpoch() + 1);
    }

    private void moveCoordinator(String id) {
        int from = east.coordinator(id).id();
        placeCoordinator(
                id, Stream.of(101, 102, 103).filter(broker -> broker != from).toList());
        Await.until(LIMIT, () -> east.coordinator(id).id() != from, () -> "the coordinator has not moved");
    }

    private void placeCoordinator(String id, List<Integer> brokers) {
        east.place(east.transactionLog(id), brokers);
    }

    private TopicPartition shadowOfAnotherCoordinator() {
        try (Admin admin = admin(EAST)) {
            String shadow = get(admin.listTopics(new ListTopicsOptions().listInternal(true))
                            .names())
                    .stream()
                    .filter(name -> name.startsWith("__twinlog") && name.endsWith(".transactions"))
                    .findFirst()
                    .orElseThrow();
            return new TopicPartition(shadow, east.transactionLog(OFFLINE).partition() == 0 ? 1 : 0);
        }
    }

    private void verifyPartitions(boolean on) {
        ConfigEntry setting = new ConfigEntry("transaction.partition.verification.enable", Boolean.toString(on));
        try (Admin admin = admin(EAST)) {
            get(admin.incrementalAlterConfigs(Map.of(
                            new ConfigResource(ConfigResource.Type.BROKER, ""),
                            List.of(new AlterConfigOp(setting, AlterConfigOp.OpType.SET))))
                    .all());
        }
    }

    private List<String> problems(String cluster) {
        return sandbox.run(cluster, "check").json().path("problems").findValuesAsText("code");
    }

    private Admin admin(String cluster) {
        return Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()));
    }

    private List<String> awaitTransfer(String cluster, String last) {
        Await.until(LIMIT, () -> transfers(cluster).contains(last), () -> cluster + " does not show " + last);
        return transfers(cluster);
    }

    private List<String> transfers(String cluster) {
        return Stored.readAll(sandbox.cluster(cluster).direct(), TRANSFERS).stream()
                .map(Stored::value)
                .toList();
    }
}
