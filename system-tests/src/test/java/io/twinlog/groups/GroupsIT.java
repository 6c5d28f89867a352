package io.twinlog.groups;

import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TimeoutException;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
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

/** Groups on one pair of clusters, from the first copy through a switchover, a failover, a rejoin and one more flip. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(300)
@SuppressWarnings("NullAway.Init")
class GroupsIT {
    private static final TopicPartition QUIET = new TopicPartition("quiet", 0);
    private static final TopicPartition BUSY = new TopicPartition("busy", 0);
    private static final TopicPartition LOSSY = new TopicPartition("lossy", 0);

    private static final TopicPartition OFFLINE = new TopicPartition("offline", 0);

    private final List<RunningConsumer> running = new ArrayList<>();
    private Sandbox sandbox;
    private Clients east;
    private Clients west;
    private Clients following;
    private int epochBeforeFailover;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir, SandboxOptions.asynchronous().setting(WEST, "offsets.retention.check.interval.ms", "200"));
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        following = Clients.following(sandbox);
        east.createTopics(1, QUIET.topic(), BUSY.topic(), LOSSY.topic(), OFFLINE.topic());
        for (TopicPartition partition : List.of(QUIET, BUSY, LOSSY, OFFLINE)) {
            east.produce(partition, 100);
            west.awaitEnd(partition, 100);
        }
    }

    @AfterAll
    void stop() {
        try {
            running.forEach(RunningConsumer::close);
        } finally {
            sandbox.close();
        }
    }

    @Test
    @Order(1)
    void commitsRewindsAndDeletionsReachTheStandby() {
        east.reset("streamed", QUIET, 80);
        east.reset("streamed", BUSY, 70);
        west.awaitOffset("streamed", QUIET, 80);
        east.reset("streamed", QUIET, 30);
        west.awaitOffset("streamed", QUIET, 30);

        assertThatThrownBy(() -> west.reset("streamed", QUIET, 99)).isInstanceOf(PolicyViolationException.class);
        assertThatThrownBy(() -> west.admin(
                        admin -> admin.deleteConsumerGroups(List.of("streamed")).all()))
                .isInstanceOf(PolicyViolationException.class);

        east.admin(admin ->
                admin.deleteConsumerGroupOffsets("streamed", Set.of(QUIET)).all());
        west.awaitOffset("streamed", QUIET, -1);
        assertThat(west.offset("streamed", BUSY)).isEqualTo(70);
        east.admin(admin -> admin.deleteConsumerGroups(List.of("streamed")).all());
        soon().until(() -> west.groups().isEmpty());
    }

    @Test
    @Order(2)
    void aTransactionsOffsetsArriveOnlyWhenItCommits() {
        try (KafkaProducer<String, String> producer = east.producer("transactional.id", "offsets")) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(Map.of(BUSY, new OffsetAndMetadata(66)), noMember("whole"));
            producer.abortTransaction();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(Map.of(QUIET, new OffsetAndMetadata(40)), noMember("whole"));
            // This follows both in the same log, so once it has arrived they have too.
            east.reset("whole", LOSSY, 1);
            west.awaitOffset("whole", LOSSY, 1);
            assertThat(west.offset("whole", QUIET)).isEqualTo(-1);

            producer.commitTransaction();
        }
        west.awaitOffset("whole", QUIET, 40);
        assertThat(west.offset("whole", BUSY)).isEqualTo(-1);
    }

    @Test
    @Order(3)
    void aGroupThatIsLiveOnTheStandbyIsNamedAndLeftAloneUntilItStops() {
        try (RunningConsumer reader = new RunningConsumer(west, "both", "consumer", QUIET)) {
            west.awaitOffset("both", QUIET, 100);
            east.reset("both", QUIET, 10);

            soon().untilAsserted(() ->
                    assertThat(sandbox.run(WEST, "check").stdout()).contains("group_live_on_standby", "both"));
            assertThat(west.offset("both", QUIET)).isEqualTo(100);
            assertThat(reader.read()).hasSize(100);
        }
        west.awaitOffset("both", QUIET, 10);
    }

    @Test
    @Order(4)
    void copiesDoNotExpireOnTheStandbyButItsOwnOffsetsDo() {
        east.commitExpired("copied", QUIET, 5);
        west.awaitOffset("copied", QUIET, 5);

        west.commitExpired("copied-control", QUIET, 5);

        west.awaitOffset("copied-control", QUIET, -1);
        soon().during(Duration.ofSeconds(1)).until(() -> west.offset("copied", QUIET) == 5);
    }

    @Test
    @Order(5)
    void aNewCoordinatorCatchesUpAndKeepsTheStandbysOwnGroups() {
        west.reset("standby-only", QUIET, 12);
        east.reset("doomed", QUIET, 1);
        west.awaitOffset("doomed", QUIET, 1);

        sandbox.stop(WEST);
        east.admin(admin -> admin.deleteConsumerGroups(List.of("doomed")).all());
        east.reset("both", QUIET, 20);
        sandbox.start(WEST);

        west.awaitOffset("both", QUIET, 20);
        west.awaitOffset("doomed", QUIET, -1);
        assertThat(west.offset("standby-only", QUIET)).isEqualTo(12);
    }

    @Test
    @Order(6)
    void runningConsumersKeepTheirPartitionsAndReadNothingTwiceAtASwitchover() {
        for (String protocol : List.of("classic", "consumer", RunningConsumer.ASSIGN)) {
            running.add(new RunningConsumer(following, "running-" + protocol, protocol, BUSY));
        }
        running.forEach(consumer -> east.awaitOffset(consumer.group, BUSY, 100));
        sandbox.awaitPromotable(WEST);

        CompletableFuture<JsonNode> flip = CompletableFuture.supplyAsync(() -> sandbox.twinlog(WEST, "switchover"));
        int end = 100;
        do {
            following.produce(BUSY, 10);
            end += 10;
        } while (!flip.isDone());
        flip.join();
        west.produce(BUSY, 10);

        for (RunningConsumer consumer : running) {
            west.awaitOffset(consumer.group, BUSY, end + 10);
            assertThat(consumer.read())
                    .isEqualTo(LongStream.range(0, end + 10).boxed().toList());
            assertThat(consumer.partitionsTaken()).isZero();
            east.awaitOffset(consumer.group, BUSY, end + 10);
        }
    }

    @Test
    @Order(7)
    void aFailoverClampsOffsetsAndTheOldWriterAcknowledgesNoCommit() {
        west.produce(LOSSY, 100);
        epochBeforeFailover = west.readAll(LOSSY.topic()).get(199).leaderEpoch().orElseThrow();
        for (String protocol : List.of("classic", "consumer", RunningConsumer.ASSIGN)) {
            running.add(new RunningConsumer(following, "lossy-" + protocol, protocol, LOSSY));
            east.awaitOffset("lossy-" + protocol, LOSSY, 200);
        }
        west.reset("ahead", LOSSY, 230);
        west.reset("behind", LOSSY, 150);
        east.awaitOffset("ahead", LOSSY, 230);
        east.awaitOffset("behind", LOSSY, 150);
        east.awaitEnd(LOSSY, 200);
        leaveToOneBroker();
        sandbox.awaitPromotable(EAST);
        sandbox.cut(WEST, EAST);
        sandbox.stop(absent().name());
        west.produce(LOSSY, 50);
        west.reset("behind", LOSSY, 250);
        west.reset("never-mirrored", LOSSY, 250);
        lossyConsumers().forEach(consumer -> west.awaitOffset(consumer.group, LOSSY, 250));
        sandbox.isolate(WEST);
        soon().until(() -> groupOffsetsAgeMs() > 1000);

        JsonNode report = sandbox.twinlog(EAST, "failover");

        assertThat(report.get("rewound_groups")).extracting(JsonNode::asText).containsExactly("ahead");
        assertThat(east.offset("ahead", LOSSY)).isEqualTo(200);
        assertThat(east.offset("behind", LOSSY)).isEqualTo(150);
        try (KafkaConsumer<String, String> late = west.consumer("group.id", "behind")) {
            assertThatThrownBy(() -> late.commitSync(Map.of(LOSSY, new OffsetAndMetadata(240)), Duration.ofSeconds(2)))
                    .isInstanceOf(TimeoutException.class);
        }
        assertThat(west.offset("behind", LOSSY)).isEqualTo(250);
    }

    @Test
    @Order(8)
    void aCoordinatorAndAPartitionThatMissedTheFailoverAreClampedWhenTheyReturn() {
        sandbox.kill(WEST);
        try (KafkaConsumer<String, String> waiting = east.consumer("group.id", "waiting")) {
            assertThatThrownBy(() -> waiting.committed(Set.of(OFFLINE), Duration.ofSeconds(2)))
                    .isInstanceOf(TimeoutException.class);
        }

        sandbox.start(absent().name());
        east.produce(OFFLINE, 50);

        assertThat(east.offset("unsettled", LOSSY)).isEqualTo(200);
        assertThat(east.offset("waiting", OFFLINE)).isEqualTo(100);
        soon().untilAsserted(() -> assertThat(sandbox.twinlog(EAST, "history")
                        .findValues("rewound_groups")
                        .toString())
                .contains("waiting"));
    }

    @Test
    @Order(9)
    void consumersThatHadReadLostRecordsSkipNoneOfTheNewOnes() {
        east.produce(LOSSY, 100);

        for (RunningConsumer consumer : lossyConsumers()) {
            east.awaitOffset(consumer.group, LOSSY, 300);
            assertThat(consumer.read())
                    .isEqualTo(LongStream.concat(LongStream.range(0, 250), LongStream.range(200, 300))
                            .boxed()
                            .toList());
        }
    }

    @Test
    @Order(9)
    void librdkafkaHearsOfTheCutOnlyAfterTheTimeForTwoHeartbeats() {
        var topics = new OffsetForLeaderEpochRequestData.OffsetForLeaderTopicCollection();
        topics.add(new OffsetForLeaderEpochRequestData.OffsetForLeaderTopic()
                .setTopic(LOSSY.topic())
                .setPartitions(List.of(new OffsetForLeaderEpochRequestData.OffsetForLeaderPartition()
                        .setLeaderEpoch(epochBeforeFailover))));
        var check = OffsetsForLeaderEpochRequest.Builder.forConsumer(topics).build();
        try (KafkaConnection librdkafka = Clients.as("librdkafka", connectToLeader(LOSSY));
                KafkaConnection other = connectToLeader(LOSSY)) {
            long began = System.nanoTime();
            assertThat(librdkafka.exchange(check, Clients.LIMIT).errorCounts())
                    .containsOnlyKeys(Errors.REQUEST_TIMED_OUT);
            assertThat(other.exchange(check, Clients.LIMIT).errorCounts()).containsOnlyKeys(Errors.NONE);
            soon().until(() ->
                    librdkafka.exchange(check, Clients.LIMIT).errorCounts().containsKey(Errors.NONE));
            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(10));
        }
    }

    @Test
    @Order(10)
    void staleCommitsAreClampedOrRefusedAlsoByANewCoordinator() {
        for (String group : List.of("late", "late-no-epoch", "late-whole", "late-whole-no-epoch")) {
            TopicPartition coordinator = east.coordinatorOf(group);
            int leader = east.describe(coordinator).leader().id();
            east.place(
                    coordinator,
                    sandbox.east().brokers().stream()
                            .map(Node::id)
                            .filter(id -> id != leader)
                            .toList());
        }
        var stale = new OffsetAndMetadata(250, Optional.of(epochBeforeFailover), "");

        assertThat(commit(east, "late", stale)).isEqualTo(200);
        assertThat(east.admin(admin -> admin.listConsumerGroupOffsets("late").partitionsToOffsetAndMetadata())
                        .get(LOSSY)
                        .leaderEpoch())
                .as("an old epoch, which Sarama would repeat in its commits")
                .isEmpty();
        assertThatThrownBy(() -> commit(east, "late-no-epoch", new OffsetAndMetadata(250)))
                .isInstanceOf(CommitFailedException.class);
        assertThat(commitInTransaction("late-whole", stale)).isEqualTo(200);
        assertThatThrownBy(() -> commitInTransaction("late-whole-no-epoch", new OffsetAndMetadata(250)))
                .isInstanceOf(CommitFailedException.class);
        assertThat(east.offset("late-no-epoch", LOSSY)).isEqualTo(-1);
        assertThat(east.offset("late-whole-no-epoch", LOSSY)).isEqualTo(-1);

        east.reset("late-no-epoch", LOSSY, 200);
        assertThatThrownBy(() -> commit(east, "late-no-epoch", new OffsetAndMetadata(250)))
                .isInstanceOf(CommitFailedException.class);
        try (KafkaConsumer<String, String> resumed = east.consumer("group.id", "late-no-epoch")) {
            resumed.assign(List.of(LOSSY));
            var first = soon().until(() -> resumed.poll(Duration.ofMillis(50)), records -> !records.isEmpty())
                    .iterator()
                    .next();
            assertThat(first.offset()).isEqualTo(200);
            resumed.commitSync(Map.of(LOSSY, new OffsetAndMetadata(250)));
        }
        assertThat(east.offset("late-no-epoch", LOSSY)).isEqualTo(250);
        newGroupsCommitWithoutAnEpoch();
    }

    @Test
    @Order(11)
    void aRejoinReplacesTheOldWritersOffsets() {
        sandbox.heal(WEST);
        sandbox.start(WEST);

        sandbox.twinlog(WEST, "rejoin");

        assertThat(west.offset("behind", LOSSY)).isEqualTo(150);
        assertThat(west.offset("lossy-consumer", LOSSY)).isEqualTo(300);
        assertThat(west.groups()).doesNotContain("never-mirrored");
        assertThat(sandbox.run(WEST, "check").stdout()).doesNotContain("group_live_on_standby");
    }

    @Test
    @Order(12)
    void aStaleCommitIsClampedOneFlipLaterToo() {
        sandbox.twinlog(WEST, "switchover");

        assertThat(commit(west, "later", new OffsetAndMetadata(250, Optional.of(epochBeforeFailover), "")))
                .isEqualTo(200);
        for (String group : List.of("behind", "later-no-epoch")) {
            assertThatThrownBy(() -> commit(west, group, new OffsetAndMetadata(250)))
                    .isInstanceOf(CommitFailedException.class);
        }
        assertThat(west.offset("later-no-epoch", LOSSY)).isEqualTo(-1);
        assertThat(commit(west, "slow", new OffsetAndMetadata(170, Optional.of(epochBeforeFailover), "")))
                .isEqualTo(170);
    }

    /** A consumer that assigns, a member, a member's transaction, and a reset made as Kafka's tool makes it. */
    private void newGroupsCommitWithoutAnEpoch() {
        var offsets = Map.of(LOSSY, new OffsetAndMetadata(250));
        try (KafkaConsumer<String, String> assigned = east.consumer("group.id", "new-assigned");
                KafkaConsumer<String, String> member = east.consumer("group.id", "new-member");
                KafkaConsumer<String, String> pipeline = east.consumer("group.id", "new-whole");
                KafkaProducer<String, String> producer = east.producer("transactional.id", "new-whole")) {
            assigned.assign(List.of(LOSSY));
            member.subscribe(List.of(LOSSY.topic()));
            pipeline.subscribe(List.of(LOSSY.topic()));
            for (var consumer : List.of(assigned, member, pipeline)) {
                soon().until(() -> !consumer.poll(Duration.ofMillis(50)).isEmpty());
            }
            assigned.commitSync(offsets);
            member.commitSync(offsets);
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(offsets, pipeline.groupMetadata());
            producer.commitTransaction();
        }
        east.admin(admin -> {
            assertThat(admin.describeConsumerGroups(List.of("new-reset")).all()).failsWithin(Clients.LIMIT);
            return admin.alterConsumerGroupOffsets("new-reset", offsets).all();
        });
        Stream.of("new-assigned", "new-member", "new-whole", "new-reset")
                .forEach(group -> east.awaitOffset(group, LOSSY, 250));
    }

    private KafkaConnection connectToLeader(TopicPartition partition) {
        var leader = east.describe(partition).leader();
        return KafkaConnection.open(
                Endpoint.parse(leader.host() + ":" + leader.port()), Dialer.of(Map::of), Clients.LIMIT);
    }

    private long groupOffsetsAgeMs() {
        return sandbox.twinlog(EAST, "status").findParents("kind").stream()
                .filter(sync -> sync.get("kind").asText().equals("group_offsets"))
                .mapToLong(sync -> sync.get("success_age_ms").asLong())
                .max()
                .orElseThrow();
    }

    /** The broker of east that is down during the failover. */
    private Node absent() {
        return sandbox.east().brokers().get(2);
    }

    /** Makes it the only replica of one partition and of one coordinator, each with an offset beyond the log. */
    private void leaveToOneBroker() {
        assertThat(Stream.of("waiting", "ahead", "behind").map(east::coordinatorOf))
                .doesNotContain(east.coordinatorOf("unsettled"));
        east.place(OFFLINE, List.of(absent().id()));
        east.place(east.coordinatorOf("unsettled"), List.of(absent().id()));
        west.reset("unsettled", LOSSY, 240);
        west.reset("waiting", OFFLINE, 130);
        east.awaitOffset("unsettled", LOSSY, 240);
        east.awaitOffset("waiting", OFFLINE, 130);
    }

    private List<RunningConsumer> lossyConsumers() {
        return running.stream()
                .filter(consumer -> consumer.group.startsWith("lossy-"))
                .toList();
    }

    @SuppressWarnings("removal")
    private static ConsumerGroupMetadata noMember(String group) {
        return new ConsumerGroupMetadata(group);
    }

    /** Commits as a consumer that kept its position from elsewhere, and returns what was stored. */
    private static long commit(Clients cluster, String group, OffsetAndMetadata offset) {
        try (KafkaConsumer<String, String> consumer = cluster.consumer("group.id", group)) {
            consumer.commitSync(Map.of(LOSSY, offset));
        }
        return cluster.offset(group, LOSSY);
    }

    private long commitInTransaction(String group, OffsetAndMetadata offset) {
        try (KafkaProducer<String, String> producer = east.producer("transactional.id", group)) {
            producer.initTransactions();
            producer.beginTransaction();
            producer.sendOffsetsToTransaction(Map.of(LOSSY, offset), noMember(group));
            producer.commitTransaction();
        }
        return soon().until(() -> east.offset(group, LOSSY), stored -> stored >= 0);
    }
}
