package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.LogTruncationException;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.requests.OffsetCommitRequest;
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

/** Consumers of less usual kinds, through a switchover and back, a failover, a rejoin and the link's deletion. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class ConsumersIT {
    private static final TopicPartition ORDERS = new TopicPartition("app-orders", 0);
    private static final TopicPartition QUIET = new TopicPartition("app-orders", 1);
    private static final TopicPartition JOBS = new TopicPartition("app-jobs", 0);
    private static final TopicPartition FOREIGN = new TopicPartition("other-rates", 0);
    private static final List<String> PROTOCOLS = List.of("classic", "consumer");
    private static final int CROWD = 150;
    private static final long CUT = 100;

    private final List<KafkaConsumer<String, String>> consumers = new ArrayList<>();
    private final Map<String, KafkaConsumer<String, String>> paused = new HashMap<>();
    private final Map<String, KafkaConsumer<String, String>> restarted = new HashMap<>();
    private Sandbox sandbox;
    private Clients east;
    private Clients west;
    private Clients following;
    private ShareReader jobs;
    private Uuid ordersId;
    private int oldEpoch;
    private long failedOverMs;

    @BeforeAll
    void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .combined()
                        .withoutLink()
                        .setting("group.initial.rebalance.delay.ms", "3000")
                        .setting("share.coordinator.state.topic.num.partitions", "1")
                        .setting("share.coordinator.state.topic.replication.factor", "1")
                        .setting("share.coordinator.state.topic.min.isr", "1"));
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        following = Clients.following(sandbox);
        east.admin(admin -> admin.createTopics(
                        List.of(new NewTopic(ORDERS.topic(), 2, (short) 1), new NewTopic(JOBS.topic(), 2, (short) 1)))
                .all());
        west.admin(admin -> admin.createTopics(List.of(new NewTopic(FOREIGN.topic(), 1, (short) 1)))
                .all());
        sandbox.link("--topics", "app-.*", "--groups", "app-.*");
        sandbox.createLink("other", WEST, "--topics", "other-.*", "--groups", "other-.*");
        east.produce(ORDERS, (int) CUT);
        west.produce(FOREIGN, 50);
        east.awaitEnd(FOREIGN, 50);
        ordersId = east.admin(admin -> admin.describeTopics(List.of(ORDERS.topic()))
                        .topicNameValues()
                        .get(ORDERS.topic()))
                .topicId();
        oldEpoch = east.readAll(ORDERS.topic()).get(0).leaderEpoch().orElseThrow();
        jobs = new ShareReader(following, "app-queue", JOBS.topic());
    }

    @AfterAll
    void stop() {
        try {
            consumers.forEach(consumer -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
            jobs.close();
        } finally {
            sandbox.close();
        }
    }

    @Test
    @Order(1)
    void patternsDoNotMatchTwinlogsTopics() {
        Set<String> all = west.admin(admin ->
                admin.listTopics(new ListTopicsOptions().listInternal(true)).names());
        assertThat(all).anyMatch(name -> name.startsWith("__twinlog"));
        try (KafkaConsumer<String, String> consumer =
                west.consumer("group.id", "pattern", "group.protocol", "consumer")) {
            consumer.subscribe(new SubscriptionPattern(".*(log|rates).*"));
            poll(consumer, 50);
            assertThat(consumer.assignment()).containsExactly(FOREIGN);
        }
        try (KafkaConnection other = Clients.as("librdkafka", connect(WEST, Node.DIRECT))) {
            assertThat(((MetadataResponse) other.exchange(
                                    MetadataRequest.Builder.allTopics().build(), LIMIT))
                            .data()
                            .topics())
                    .extracting(topic -> topic.name())
                    .contains(FOREIGN.topic())
                    .noneMatch(name -> name.startsWith("__twinlog"));
        }
    }

    @Test
    @Order(2)
    void aSwitchoverCarriesALargeGroupAndAnotherLinksOffsetsAndOverwritesAStrayConsumer() {
        soon().until(() -> {
            east.produce(JOBS, 1);
            return !jobs.read().isEmpty();
        });
        jobs.hold(true);
        east.produce(JOBS, 2000);
        // Kafka has stored no start offset for a partition in which nothing was acknowledged.
        east.produce(new TopicPartition(JOBS.topic(), 1), 5);
        east.reset("app-foreign", FOREIGN, 30);
        east.reset("app-stray", ORDERS, 10);
        west.awaitOffset("app-stray", ORDERS, 10);
        KafkaConsumer<String, String> stray = subscribed(west, "group.id", "app-stray");
        poll(stray, CUT - 10);
        stray.commitSync();
        Map<String, Integer> epochs = new HashMap<>();
        try (KafkaConnection writer = connect(EAST, Node.DIRECT)) {
            IntStream.range(0, CROWD)
                    .forEach(i -> epochs.put(
                            "member-" + i, heartbeat(writer, "member-" + i, 0).memberEpoch()));
        }

        switchOver(WEST);

        assertThat(west.offset("app-foreign", FOREIGN)).isEqualTo(30);
        assertThatThrownBy(stray::commitSync).isInstanceOf(CommitFailedException.class);
        assertThat(west.offset("app-stray", ORDERS)).isEqualTo(10);
        try (KafkaConnection writer = connect(WEST, Node.DIRECT)) {
            epochs.forEach((member, epoch) -> assertThat(
                            Errors.forCode(heartbeat(writer, member, epoch).errorCode()))
                    .isEqualTo(Errors.NONE));
        }
        stray.close(CloseOptions.timeout(Duration.ZERO));
    }

    @Test
    @Order(3)
    void aShareGroupGoesOnAndSkipsNothingThereAndBack() {
        long first = jobs.read().get(0);
        jobs.hold(false);
        awaitJobs(west, first);
        soon().until(() -> jobs.readElsewhere().size() == 5);
        long before = jobs.read().size();
        // Kafka stores a start offset with the next acknowledgement.
        soon().until(() -> {
            west.produce(JOBS, 1);
            var stored = west.admin(
                            admin -> admin.listShareGroupOffsets(Map.of("app-queue", new ListShareGroupOffsetsSpec()))
                                    .partitionsToOffsetInfo("app-queue"))
                    .get(JOBS);
            return stored != null && stored.startOffset() > first + 2000;
        });

        switchOver(EAST);
        east.produce(JOBS, 10);

        awaitJobs(east, first);
        assertThat(jobs.read().size() - before)
                .as("it did not go back to where it left this cluster")
                .isLessThan(1000);
    }

    @Test
    @Order(4)
    void checkNamesAGroupThatHoldsAPartitionWithoutAnOffset() {
        for (String protocol : PROTOCOLS) {
            KafkaConsumer<String, String> consumer = subscribed(
                    following,
                    "group.id",
                    "app-paused-" + protocol,
                    "group.protocol",
                    protocol,
                    "auto.offset.reset",
                    "latest",
                    "max.poll.records",
                    "1");
            east.reset("app-paused-" + protocol, ORDERS, CUT - 1);
            poll(consumer, 1);
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(CUT, Optional.of(oldEpoch), "")));
            paused.put(protocol, consumer);
        }

        soon().untilAsserted(() -> assertThat(
                        sandbox.run(WEST, "check", "--link", Sandbox.LINK).stdout())
                .contains("group_without_offset", "app-paused-classic", "app-paused-consumer"));
    }

    @Test
    @Order(5)
    void membersThatDiedWithTheRegionHoldNoPartition() {
        for (String protocol : PROTOCOLS) {
            die(joined("app-dead-" + protocol, protocol, true));
            die(joined("app-static-" + protocol, protocol, true, "group.instance.id", "one"));
        }
        KafkaConsumer<String, String> uncommitted = joined("app-uncommitted", "classic", false);
        east.admin(admin -> admin.alterConsumerGroupOffsets(
                        "app-ahead", Map.of(ORDERS, new OffsetAndMetadata(CUT + 5, "next 20 done")))
                .all());
        east.reset("app-assigned", ORDERS, 90);
        west.awaitOffset("app-assigned", ORDERS, 90);
        // Each coordinator's records have crossed once a later one has.
        for (String group : east.groups().stream()
                .filter(name -> name.startsWith("app-") && !name.equals("app-queue"))
                .toList()) {
            follow(group);
        }
        sandbox.cut(EAST, WEST);
        PROTOCOLS.forEach(protocol ->
                restarted.put(protocol, joined("app-static-" + protocol, protocol, false, "group.instance.id", "one")));
        east.produce(ORDERS, 50);
        east.produce(JOBS, 50);
        for (KafkaConsumer<String, String> consumer : paused.values()) {
            poll(consumer, 1);
            consumer.pause(List.of(ORDERS));
        }
        awaitJobs(east, jobs.read().get(0));
        die(uncommitted);
        sandbox.kill(EAST);

        sandbox.twinlog(WEST, "failover", "--link", Sandbox.LINK);

        failedOverMs = System.currentTimeMillis();
        west.produce(QUIET, 5);
        west.produce(ORDERS, 100);
        for (String group : List.of("app-uncommitted", "app-dead-classic", "app-dead-consumer")) {
            KafkaConsumer<String, String> replacement = subscribed(
                    following,
                    "group.id",
                    group,
                    "group.protocol",
                    group.endsWith("consumer") ? "consumer" : "classic");
            // The dead member's session would last 45 s.
            soon().atMost(Duration.ofSeconds(20))
                    .until(() -> !replacement.poll(Duration.ofMillis(50)).isEmpty());
        }
    }

    @Test
    @Order(6)
    void aPausedConsumerSkipsNothingBehindItsOldBufferNorInAQuietPartition() {
        paused.forEach((protocol, consumer) -> {
            consumer.resume(consumer.paused());
            Set<String> fresh = new HashSet<>();
            soon().untilAsserted(() -> {
                for (int i = 0; i < 100; i++) {
                    consumer.poll(Duration.ofMillis(10)).forEach(record -> {
                        if (record.timestamp() >= failedOverMs) {
                            fresh.add(record.partition() + "@" + record.offset());
                        }
                    });
                }
                assertThat(fresh).as(protocol).hasSize(105);
            });
        });
    }

    @Test
    @Order(7)
    void aStaticMemberThatRestartedWithinTheLossIsNotFenced() {
        restarted
                .values()
                .forEach(consumer -> soon().until(() ->
                        !consumer.poll(Duration.ofMillis(50)).records(QUIET).isEmpty()));
    }

    @Test
    @Order(8)
    void aShareGroupThatReadLostRecordsSkipsNoNewOne() {
        int before = jobs.read().size();
        long cut = end(west, JOBS);

        west.produce(JOBS, 100);

        soon().untilAsserted(() -> assertThat(jobs.read().stream().skip(before).toList())
                .containsAll(LongStream.range(cut, cut + 100).boxed().toList()));
    }

    @Test
    @Order(9)
    void aLoweredOffsetLosesItsMetadata() {
        OffsetAndMetadata lowered = west.admin(
                        admin -> admin.listConsumerGroupOffsets("app-ahead").partitionsToOffsetAndMetadata())
                .get(ORDERS);

        assertThat(lowered.offset()).isEqualTo(CUT);
        assertThat(lowered.metadata()).isEmpty();
    }

    @Test
    @Order(10)
    void aCommitPastTheCutIsRefusedAtEveryVersionUntilItsConnectionHasReadTheGroupAtAny() {
        for (short version : ApiKeys.OFFSET_COMMIT.allVersions()) {
            try (KafkaConnection client = connect(WEST, Node.CLIENTS)) {
                assertThat(commit(client, "app-assigned", version, 150, -1))
                        .as("version " + version)
                        .isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            }
        }
        assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(90);

        short latest = ApiKeys.OFFSET_COMMIT.latestVersion();
        for (ApiKeys read : List.of(ApiKeys.OFFSET_FETCH, ApiKeys.DESCRIBE_GROUPS)) {
            for (short version : read.allVersions()) {
                try (KafkaConnection client = Clients.as("librdkafka", connect(WEST, Node.CLIENTS))) {
                    client.exchange(about("app-assigned").request(read, version, Map.of()), LIMIT);

                    assertThat(commit(client, "app-assigned", latest, 150, oldEpoch))
                            .isEqualTo(Errors.NONE);
                    assertThat(west.offset("app-assigned", ORDERS))
                            .as("an old epoch")
                            .isEqualTo(CUT);
                    assertThat(commit(client, "app-assigned", latest, 150, -1))
                            .as(read + " " + version)
                            .isEqualTo(Errors.NONE);
                    assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(150);
                    commit(client, "app-assigned", latest, 90, -1);
                }
            }
        }
    }

    @Test
    @Order(11)
    void saramasCommitsPassTheCutOnceItsGroupIsBack() {
        var sarama = new SaramaCommits(west, () -> connect(WEST, Node.DIRECT), ORDERS, ordersId, CUT);
        sarama.epochsCountAsNone("sarama", oldEpoch + 1);
        sarama.epochsCountAsNone("", 0);
        sarama.aTransactionIsBelievedIfAMemberHoldsItsPartition();
    }

    @Test
    @Order(11)
    void aConnectionThatGoesBackIsBelieved() {
        short version = ApiKeys.OFFSET_COMMIT.latestVersion();
        try (KafkaConnection client = connect(WEST, Node.CLIENTS)) {
            assertThat(commit(client, "app-assigned", version, 140, -1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(commit(client, "app-assigned", version, 150, -1)).isEqualTo(Errors.UNKNOWN_MEMBER_ID);
            assertThat(commit(client, "app-assigned", version, CUT, -1)).isEqualTo(Errors.NONE);
            assertThat(commit(client, "app-assigned", version, 200, -1)).isEqualTo(Errors.NONE);
        }
        assertThat(west.offset("app-assigned", ORDERS)).isEqualTo(200);
    }

    @Test
    @Order(11)
    void aMembersStaleFirstCommitGivesItsGroupTheCutAndItsNextIsRefused() {
        try (KafkaConsumer<String, String> member = west.consumer("group.id", "app-first");
                KafkaConnection uninformed = connect(WEST, Node.CLIENTS)) {
            member.subscribe(List.of(ORDERS.topic()));
            poll(member, 1);
            short version = ApiKeys.OFFSET_COMMIT.latestVersion();
            var request = (OffsetCommitRequest)
                    about("app-first").request(ApiKeys.OFFSET_COMMIT, version, Map.of("committed_offset", 150L));
            request.data()
                    .setMemberId(member.groupMetadata().memberId())
                    .setGenerationIdOrMemberEpoch(member.groupMetadata().generationId());

            assertThat(uninformed.exchange(request, LIMIT).errorCounts()).containsOnlyKeys(Errors.NONE);
            assertThat(uninformed.exchange(request, LIMIT).errorCounts()).containsOnlyKeys(Errors.UNKNOWN_MEMBER_ID);
        }
        assertThat(west.offset("app-first", ORDERS)).isEqualTo(CUT);
    }

    @Test
    @Order(12)
    void aDirectReaderOfTheOldWriterFindsTheTruncation() {
        sandbox.heal(EAST);
        sandbox.start(EAST);
        try (var reader = east.consumer("auto.offset.reset", "none", "client.id", KafkaConnection.CLIENT_ID)) {
            reader.assign(List.of(ORDERS));
            reader.seek(ORDERS, 0);
            poll(reader, CUT + 50);

            var rejoin = CompletableFuture.runAsync(() -> sandbox.twinlog(EAST, "rejoin", "--link", Sandbox.LINK));

            assertThatThrownBy(() -> poll(reader, 1)).isInstanceOf(LogTruncationException.class);
            rejoin.join();
        }
    }

    @Test
    @Order(13)
    void noHookFailsAtAnyVersionOfAConsumersRequests() throws IOException {
        List<ApiKeys> apis = ApiKeys.clientApis().stream()
                .filter(
                        api -> api.name()
                                .matches(
                                        "METADATA|PRODUCE|FETCH|FIND_COORDINATOR|HEARTBEAT|LIST_OFFSETS|OFFSET_.*|SHARE_.*|.*GROUP.*|.*TXN.*|API_VERSIONS|INIT_PRODUCER_ID|DELETE_RECORDS"))
                .filter(api -> !api.clusterAction && api.name().indexOf("_STATE") < 0)
                .toList();
        int answered = 0;
        for (String cluster : List.of(WEST, EAST)) {
            for (String listener : List.of(Node.CLIENTS, Node.DIRECT)) {
                for (ApiKeys api : apis) {
                    for (short version = api.oldestVersion(); version <= api.latestVersion(false); version++) {
                        answered += isAnswered(
                                        cluster, listener, about("app-any").request(api, version, Map.of("acks", 1L)))
                                ? 1
                                : 0;
                    }
                }
            }
            assertThat(Files.readString(
                            sandbox.cluster(cluster).brokers().get(0).output()))
                    .doesNotContain("its interceptor failed")
                    .doesNotContainPattern(
                            "Exception.*\\s+at io\\.twinlog\\.agent\\.(groups[.a-z]*|follow)\\.(Group|Stale|Commit|Dis|Dir|Foll)");
        }
        assertThat(answered).isGreaterThan(500);
    }

    @Test
    @Order(14)
    void deletingALinkRemovesItsReservedGroups() {
        String mark = "__twinlog.link."
                + sandbox.twinlog(WEST, "link", "describe", "--link", Sandbox.LINK)
                        .findValue("id")
                        .asText();
        assertThat(exists(mark)).isTrue();

        sandbox.twinlog(WEST, "link", "delete", "--link", Sandbox.LINK);

        soon().until(() -> !exists(mark));
    }

    private boolean exists(String group) {
        try (KafkaConnection client = connect(WEST, Node.DIRECT)) {
            return !client.exchange(about(group).request(ApiKeys.DESCRIBE_GROUPS, (short) 6, Map.of()), LIMIT)
                    .errorCounts()
                    .containsKey(Errors.GROUP_ID_NOT_FOUND);
        }
    }

    /** A standby hangs up on what only the writer can answer. */
    private boolean isAnswered(String cluster, String listener, AbstractRequest request) {
        try (KafkaConnection client = connect(cluster, listener)) {
            return client.exchange(request, Duration.ofSeconds(5)) != null;
        } catch (NoAnswer hungUp) {
            return false;
        }
    }

    private Errors commit(KafkaConnection client, String group, short version, long offset, long epoch) {
        var request = about(group)
                .request(
                        ApiKeys.OFFSET_COMMIT,
                        version,
                        Map.of("committed_offset", offset, "committed_leader_epoch", epoch));
        return client.exchange(request, LIMIT).errorCounts().keySet().iterator().next();
    }

    private AnyVersion about(String group) {
        return new AnyVersion(group, ORDERS.topic(), ordersId);
    }

    /** Together the members' records are larger than one batch. */
    private static ConsumerGroupHeartbeatResponseData heartbeat(KafkaConnection broker, String member, int epoch) {
        var data = new ConsumerGroupHeartbeatRequestData()
                .setGroupId("app-crowd")
                .setMemberId(member)
                .setMemberEpoch(epoch);
        if (epoch == 0) {
            byte[] noise = new byte[8000];
            new Random(member.hashCode()).nextBytes(noise);
            data.setRackId(Base64.getEncoder().encodeToString(noise))
                    .setRebalanceTimeoutMs(300_000)
                    .setSubscribedTopicNames(List.of("app-absent"))
                    .setTopicPartitions(List.of());
        }
        return (ConsumerGroupHeartbeatResponseData) broker.call(new ConsumerGroupHeartbeatRequest.Builder(data), LIMIT)
                .data();
    }

    private KafkaConnection connect(String cluster, String listener) {
        return KafkaConnection.open(
                Endpoint.parse(sandbox.cluster(cluster).brokers().get(0).address(listener)), Dialer.of(Map::of), LIMIT);
    }

    private void switchOver(String cluster) {
        soon().until(() -> Sandbox.follows(
                sandbox.run(cluster, "status", "--link", Sandbox.LINK).json()));
        sandbox.twinlog(cluster, "switchover", "--link", Sandbox.LINK);
    }

    /** Commits for another group of the same coordinator, and waits until that has crossed. */
    private void follow(String group) {
        TopicPartition coordinator = east.coordinatorOf(group);
        String later = IntStream.range(0, 1000)
                .mapToObj(i -> group + "-later-" + i)
                .filter(name -> east.coordinatorOf(name).equals(coordinator))
                .findFirst()
                .orElseThrow();
        east.reset(later, ORDERS, 1);
        west.awaitOffset(later, ORDERS, 1);
    }

    private KafkaConsumer<String, String> joined(String group, String protocol, boolean commits, String... more) {
        String[] settings = Stream.concat(Stream.of("group.id", group, "group.protocol", protocol), Stream.of(more))
                .toArray(String[]::new);
        KafkaConsumer<String, String> consumer = subscribed(following, settings);
        soon().until(() -> {
            consumer.poll(Duration.ofMillis(50));
            return !consumer.assignment().isEmpty();
        });
        if (commits) {
            consumer.commitSync(Map.of(ORDERS, new OffsetAndMetadata(CUT, Optional.of(oldEpoch), "")));
        }
        return consumer;
    }

    private KafkaConsumer<String, String> subscribed(Clients clients, String... settings) {
        KafkaConsumer<String, String> consumer = clients.consumer(settings);
        consumers.add(consumer);
        consumer.subscribe(List.of(ORDERS.topic()));
        return consumer;
    }

    /** Static members say that they will return, and the others say nothing. */
    private static void die(KafkaConsumer<String, String> consumer) {
        consumer.close(CloseOptions.groupMembershipOperation(CloseOptions.GroupMembershipOperation.REMAIN_IN_GROUP));
    }

    private static void poll(KafkaConsumer<String, String> consumer, long count) {
        AtomicLong read = new AtomicLong();
        soon().until(() -> read.addAndGet(consumer.poll(Duration.ofMillis(50)).count()) >= count);
    }

    private void awaitJobs(Clients writer, long first) {
        List<Long> all = LongStream.range(first, end(writer, JOBS)).boxed().toList();
        soon().until(() -> new HashSet<>(jobs.read()).containsAll(all));
    }

    private static long end(Clients cluster, TopicPartition partition) {
        return cluster.admin(admin -> admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .offset();
    }
}
