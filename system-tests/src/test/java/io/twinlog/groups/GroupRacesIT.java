package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.jdi.ThreadReference;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.protocol.Errors;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Rare orders of events around group coordinators and cuts, staged by holding a broker's threads. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
@SuppressWarnings({"NullAway.Init", "try"})
class GroupRacesIT {
    private static final TopicPartition OFFSETS = new TopicPartition("__consumer_offsets", 0);
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final TopicPartition OFFLINE = new TopicPartition("offline", 0);
    private static final TopicPartition IDLE = new TopicPartition("idle", 0);
    private static final TopicPartition TORN = new TopicPartition("torn", 0);
    private static final Duration LONGER_THAN_A_LEASE = Duration.ofSeconds(5);

    private Sandbox sandbox;
    private Clients east;
    private Clients west;
    private KafkaProducer<String, String> interrupted;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .internalPartitions(1)
                        .jvmOption(Breakpoint.OPTION)
                        .setting("auto.leader.rebalance.enable", "false")
                        .setting(EAST, "offsets.commit.timeout.ms", "60000")
                        .setting(WEST, "offsets.retention.check.interval.ms", "200"));
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        east.createTopics(1, ORDERS.topic(), OFFLINE.topic(), IDLE.topic(), TORN.topic());
        east.produce(ORDERS, 100);
        east.reset("group", ORDERS, 1);
        west.awaitOffset("group", ORDERS, 1);
    }

    @AfterAll
    void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void aCoordinatorWhoseLoadFailedLoadsAgain() throws Exception {
        Node next = followers(west, WEST, OFFSETS).get(0);
        try (Breakpoint logEnd = new Breakpoint(
                sandbox, next, "org.apache.kafka.coordinator.common.runtime.CoordinatorLoaderImpl", "logEndOffset")) {
            elect(next);
            // Kafka asks before it reads and after. Both times it hears that the broker does not lead.
            logEnd.answer(logEnd.await(), -1);
            logEnd.answer(logEnd.await(), -1);
        }

        east.reset("group", ORDERS, 2);

        west.awaitOffset("group", ORDERS, 2);
        assertThat(next.output()).content().contains("Failed to load metadata from " + OFFSETS);
    }

    @Test
    @Order(2)
    void aCoordinatorThatMissedItsHighWatermarkGoesOnCopying() throws Exception {
        List<Node> followers = followers(west, WEST, OFFSETS);
        long replicated = highWatermark();
        try (Breakpoint listening = new Breakpoint(
                sandbox, followers.get(0), "kafka.coordinator.group.CoordinatorPartitionWriter", "registerListener")) {
            try (Breakpoint lagging = holdReplication(followers.get(1));
                    KafkaConsumer<String, String> own = west.consumer("group.id", "own")) {
                own.committed(Set.of(ORDERS));
                assertThatThrownBy(
                                () -> own.commitSync(Map.of(ORDERS, new OffsetAndMetadata(1)), Duration.ofSeconds(1)))
                        .isInstanceOf(TimeoutException.class);
                elect(followers.get(0));
                listening.await();
            }
            soon().until(() -> highWatermark() > replicated);
        }

        east.reset("group", ORDERS, 3);

        west.awaitOffset("group", ORDERS, 3);
    }

    @Test
    @Order(3)
    void aLoadThatOutlastsItsEpochDoesNotStartTheNextCoordinator() throws Exception {
        Node first = leader(west, WEST, OFFSETS);
        Node next = followers(west, WEST, OFFSETS).get(0);
        long copied = west.offset("group", ORDERS);
        try (Breakpoint loading = new Breakpoint(
                sandbox, next, "org.apache.kafka.coordinator.common.runtime.CoordinatorLoaderImpl", "doLoad")) {
            elect(next);
            ThreadReference earlier = loading.await();
            elect(first);
            int begun = loadsBegun(next);
            elect(next);
            soon().until(() -> loadsBegun(next) > begun);
            // Kafka has one thread for loads, so the later one is held once the earlier has ended.
            earlier.resume();
            loading.await();

            soon().during(Duration.ofSeconds(2))
                    .until(() -> Clients.commitOnce(next.address(Node.DIRECT), "own", ORDERS, 1, -1)
                            == Errors.COORDINATOR_LOAD_IN_PROGRESS);
        }

        assertThat(west.offset("group", ORDERS)).isEqualTo(copied);
        east.reset("after-two-loads", ORDERS, 7);
        west.awaitOffset("after-two-loads", ORDERS, 7);
        assertThat(next.output()).content().doesNotContain("out of sync with the underlying log");
    }

    private static int loadsBegun(Node broker) throws IOException {
        return Files.readString(broker.output()).split("Scheduling loading of metadata from " + OFFSETS, -1).length;
    }

    @Test
    @Order(4)
    void aCommitThatOutlastsTheLeaseIsNotAcknowledged() throws Exception {
        Node coordinator = leader(east, EAST, OFFSETS);
        CompletableFuture<Errors> answer;
        try (Breakpoint lagging = holdReplication(followers(east, EAST, OFFSETS).get(0))) {
            try (Breakpoint admitted =
                    new Breakpoint(sandbox, coordinator, "io.twinlog.agent.groups.coordinator.Admission", "applyTo")) {
                answer = CompletableFuture.supplyAsync(
                        () -> Clients.commitOnce(coordinator.address(Node.DIRECT), "group", ORDERS, 4, -1));
                admitted.await();
            }
            sandbox.isolate(EAST);
            Thread.sleep(LONGER_THAN_A_LEASE.toMillis());
            assertThat(answer).isNotDone();
        }

        Errors error = answer.get();
        sandbox.heal(EAST);
        assertThat(error).isEqualTo(Errors.COORDINATOR_NOT_AVAILABLE);
        assertThat(east.offset("group", ORDERS))
                .as("it was written, and refused only then")
                .isEqualTo(4);
    }

    @Test
    @Order(5)
    void aCoordinatorThatRestartsWithoutItsTailWritesNothingInItsOldEpoch() throws Exception {
        Node coordinator = leader(east, EAST, OFFSETS);
        Node follower = followers(east, EAST, OFFSETS).get(0);
        // For a later case, it also loses the tail of a partition that only it holds.
        east.place(TORN, List.of(coordinator.id()));
        east.produce(TORN, 5);
        Map<Path, Long> synced = new HashMap<>();
        for (TopicPartition partition : List.of(OFFSETS, TORN)) {
            synced.put(segment(coordinator, partition), Files.size(segment(coordinator, partition)));
        }
        east.reset("group", ORDERS, 5);
        east.produce(TORN, 5);
        west.awaitEnd(TORN, 10);

        sandbox.kill(coordinator.name());
        for (var size : synced.entrySet()) {
            try (FileChannel file = FileChannel.open(size.getKey(), StandardOpenOption.WRITE)) {
                file.truncate(size.getValue());
            }
        }
        // Until its old session ends, the metadata still names it the leader.
        sandbox.start(coordinator.name());

        soon().until(() -> Files.mismatch(segment(coordinator, OFFSETS), segment(follower, OFFSETS)) < 0);
        soon().until(() -> east.describe(OFFSETS).isr().size() == 3);
        east.admin(
                admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(TORN)).partitions());
        west.awaitEnd(TORN, 5);
    }

    @Test
    @Order(6)
    void aConsumerWaitsForALateCutAndAMemberWithoutOffsetsKeepsItsPlace() throws Exception {
        Node cutter = leader(west, WEST, ORDERS);
        Node absent = followers(west, WEST, ORDERS).get(0);
        west.place(TORN, List.of(cutter.id()));
        try (RunningConsumer idle = new RunningConsumer(Clients.following(sandbox), "idle", "consumer", IDLE)) {
            soon().until(idle::isAssigned);
            // It follows the member in the same log.
            east.commitExpired("expiring", ORDERS, 5);
            west.awaitOffset("expiring", ORDERS, 5);
            OffsetAndMetadata position = writeWhatAFailoverWillCut(absent);
            interrupted = Clients.following(sandbox)
                    .producer("transactional.id", "interrupted", "request.timeout.ms", "1000");
            interrupted.initTransactions();
            interrupted.beginTransaction();
            interrupted.send(new ProducerRecord<>(OFFLINE.topic(), "v")).get();
            sandbox.kill(EAST);

            try (KafkaConsumer<String, String> consumer = west.consumer()) {
                try (Breakpoint cut =
                        new Breakpoint(sandbox, cutter, "io.twinlog.agent.mirror.cut.Cutter", "findCut")) {
                    sandbox.twinlog(WEST, "failover");
                    consumer.assign(List.of(ORDERS));
                    consumer.seek(ORDERS, position);
                    assertThat(consumer.poll(Duration.ofSeconds(2))).isEmpty();
                }
                west.produce(ORDERS, 1);

                ConsumerRecord<String, String> first = soon().until(
                                () -> consumer.poll(Duration.ofMillis(50)), records -> !records.isEmpty())
                        .iterator()
                        .next();
                assertThat(first.offset())
                        .as("after the aborted record and its marker")
                        .isEqualTo(102);
            }
            west.produce(IDLE, 1);
            west.awaitOffset("idle", IDLE, 1);
            assertThat(idle.partitionsTaken()).isZero();
        }
    }

    @Test
    @Order(7)
    void offsetsDoNotExpireJustAfterAFailover() {
        soon().during(Duration.ofSeconds(1)).until(() -> west.offset("expiring", ORDERS) == 5);
    }

    @Test
    @Order(8)
    void aLateCutDoesNotClaimWhatWasDroppedToFollowTheWriter() {
        west.produce(TORN, 1);

        assertThat(sandbox.twinlog(WEST, "history").path("events"))
                .filteredOn(event -> event.path("kind").asText().equals("cut"))
                .flatExtracting(event -> event.path("ranges").findValuesAsText("topic"))
                .containsOnly(ORDERS.topic());
    }

    @Test
    @Order(9)
    void aProducerThatRepeatsItsAbortWhileItIsGivenANewIdGoesOn() throws Exception {
        Node coordinator = leader(west, WEST, new TopicPartition("__transaction_state", 0));
        try (KafkaProducer<String, String> producer = interrupted) {
            CompletableFuture<Void> abort;
            try (Breakpoint written = new Breakpoint(
                    sandbox, coordinator, "io.twinlog.agent.producers.ReturningProducers", "answerRenewal")) {
                abort = CompletableFuture.runAsync(producer::abortTransaction);
                written.await();
                // Long enough for its request to time out, and be sent again.
                Thread.sleep(3000);
            }
            abort.get();

            producer.beginTransaction();
            producer.send(new ProducerRecord<>(IDLE.topic(), "after"));
            producer.commitTransaction();
        }
        // Kafka answers a commit before it has written the markers.
        soon().untilAsserted(() -> assertThat(west.readAll(IDLE.topic()))
                .extracting(ConsumerRecord::value)
                .endsWith("after"));
    }

    @Test
    @Order(10)
    void aRejoinDoesNotCorruptAnAnswerThatIsOnItsWay() throws Exception {
        sandbox.start(WEST);
        sandbox.start(EAST);
        east.awaitEnd(ORDERS, 152);
        soon().until(() -> east.describe(ORDERS).isr().size() == 3);
        try (UnreadAnswer suffix = new UnreadAnswer(east.describe(ORDERS).leader(), ORDERS, 102)) {
            sandbox.twinlog(EAST, "rejoin");

            assertThat(suffix.read()).hasSize(50);
        }
    }

    @Test
    @Order(11)
    void aCoordinatorThatMissedASwitchoverTakesNoMarkerBeforeItsOffsets() throws Exception {
        boolean toWest = sandbox.twinlog(WEST, "status").path("role").asText().equals("standby");
        String next = toWest ? WEST : EAST;
        Clients standby = toWest ? west : east;
        Node frozen = sandbox.cluster(next).brokers().get(2);
        leaveOnlyTheCoordinatorTo(standby, frozen);
        sandbox.awaitPromotable(next);
        try (KafkaProducer<String, String> producer =
                        Clients.following(sandbox).producer("transactional.id", "crossing");
                KafkaConsumer<String, String> consumer = standby.consumer("group.id", "crossing")) {
            producer.initTransactions();
            try (Breakpoint deaf =
                    new Breakpoint(sandbox, frozen, "io.twinlog.agent.groups.standby.ShadowReader", "apply")) {

                producer.beginTransaction();
                producer.sendOffsetsToTransaction(Map.of(ORDERS, new OffsetAndMetadata(42)), consumer.groupMetadata());
                CompletableFuture<?> switchover;
                Node driver = sandbox.cluster(Sandbox.other(next)).brokers().get(0);
                try (Breakpoint handover =
                        new Breakpoint(sandbox, driver, "io.twinlog.core.flip.Transitions", "handOver")) {
                    switchover = CompletableFuture.runAsync(() -> sandbox.twinlog(next, "switchover"));
                    handover.await();
                    deaf.add("io.twinlog.agent.broker.Broker", "beforeMetadata");
                }
                switchover.join();
                producer.commitTransaction();
                // Kafka sends the marker once it has answered.
                Thread.sleep(2000);
            }
        }

        standby.awaitOffset("crossing", ORDERS, 42);
    }

    private static void leaveOnlyTheCoordinatorTo(Clients cluster, Node broker) {
        Set<String> topics = cluster.admin(admin ->
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        Map<TopicPartition, Optional<NewPartitionReassignment>> moves = new HashMap<>();
        cluster.admin(admin -> admin.describeTopics(topics).allTopicNames())
                .forEach((topic, described) -> described.partitions().forEach(partition -> {
                    boolean its = topic.equals(OFFSETS.topic());
                    List<Integer> replicas = Stream.concat(
                                    partition.replicas().stream().map(node -> node.id()),
                                    Stream.of(broker.id(), broker.id() - 1))
                            .distinct()
                            .sorted(Comparator.comparing(id -> its != (id == broker.id())))
                            .toList();
                    moves.put(
                            new TopicPartition(topic, partition.partition()),
                            Optional.of(new NewPartitionReassignment(replicas)));
                }));
        cluster.admin(admin -> admin.alterPartitionReassignments(moves).all());
        soon().until(() ->
                cluster
                        .admin(admin ->
                                admin.electLeaders(ElectionType.PREFERRED, null).partitions())
                        .values()
                        .stream()
                        .allMatch(Optional::isEmpty));
    }

    /** West gets half of a transaction and 50 records after it. Returns the position of a reader of them all. */
    private OffsetAndMetadata writeWhatAFailoverWillCut(Node absent) {
        west.place(OFFLINE, List.of(absent.id()));
        sandbox.awaitPromotable(WEST);
        sandbox.stop(absent.name());
        try (KafkaProducer<String, String> producer = east.producer("transactional.id", "torn")) {
            producer.initTransactions();
            producer.beginTransaction();
            Stream.of(ORDERS, OFFLINE).forEach(to -> producer.send(new ProducerRecord<>(to.topic(), "v")));
            producer.commitTransaction();
        }
        east.awaitEnd(ORDERS, 102);
        east.produce(ORDERS, 50);
        soon().until(() -> west.size(ORDERS) == east.size(ORDERS));
        List<ConsumerRecord<String, String>> all = east.readAll(ORDERS.topic());
        return new OffsetAndMetadata(152, all.get(all.size() - 1).leaderEpoch(), "");
    }

    private static Path segment(Node broker, TopicPartition partition) {
        return Path.of(broker.logDir(), partition.toString(), "00000000000000000000.log");
    }

    private Breakpoint holdReplication(Node follower) throws Exception {
        return new Breakpoint(sandbox, follower, "kafka.server.ReplicaFetcherThread", "processPartitionData");
    }

    private long highWatermark() {
        return west.admin(admin ->
                        admin.listOffsets(Map.of(OFFSETS, OffsetSpec.latest())).partitionResult(OFFSETS))
                .offset();
    }

    /** Makes a broker of west the coordinator. */
    private void elect(Node next) {
        List<Integer> replicas = new ArrayList<>(List.of(next.id()));
        sandbox.west().brokers().stream()
                .map(Node::id)
                .filter(id -> id != next.id())
                .forEach(replicas::add);
        west.place(OFFSETS, replicas);
        west.admin(admin ->
                admin.electLeaders(ElectionType.PREFERRED, Set.of(OFFSETS)).partitions());
    }

    private Node leader(Clients clients, String cluster, TopicPartition partition) {
        int leader = clients.describe(partition).leader().id();
        return sandbox.cluster(cluster).brokers().stream()
                .filter(broker -> broker.id() == leader)
                .findFirst()
                .orElseThrow();
    }

    private List<Node> followers(Clients clients, String cluster, TopicPartition partition) {
        Node leader = leader(clients, cluster, partition);
        return sandbox.cluster(cluster).brokers().stream()
                .filter(broker -> !broker.equals(leader))
                .toList();
    }
}
