package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.ConsumerRebalanceListener;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Consumers that have no offset where a failover finds them. One of the new writer's brokers dies while they return. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(180)
@SuppressWarnings("NullAway.Init")
class StartsIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final TopicPartition BUSY = new TopicPartition("accounts", 0);
    private static final TopicPartition QUIET = new TopicPartition("accounts", 1);
    private static final List<String> PROTOCOLS = List.of("classic", "consumer");
    private static final Path ROOT = Path.of(System.getProperty("twinlog.root"));
    private static final Path PYTHON = ROOT.resolve(".tools/python/bin/python");
    private static final int CUT = 100;
    private static final int LOST = 300;
    private static final int NEW = 1000;
    private static final int UNREAD = 20;

    private final List<Member> members = new ArrayList<>();
    private final Map<String, Member> byGroup = new HashMap<>();
    private Sandbox sandbox;
    private Clients east;
    private Clients west;
    private @Nullable Process librdkafka;

    @BeforeAll
    void failOver(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws IOException {
        sandbox = Sandbox.up(dir, new SandboxOptions().combined());
        east = Clients.direct(sandbox, EAST);
        west = Clients.direct(sandbox, WEST);
        east.createTopics(1, ORDERS.topic());
        east.createTopics(2, QUIET.topic());
        Stream.of(ORDERS, BUSY, QUIET).forEach(partition -> east.produce(partition, CUT));
        for (String protocol : PROTOCOLS) {
            Member member = join("committing-" + protocol, QUIET, "group.protocol", protocol);
            member.consumer.commitSync(Map.of(BUSY, new OffsetAndMetadata(CUT)));
            west.awaitOffset("committing-" + protocol, BUSY, CUT);
        }
        east.produce(QUIET, UNREAD);
        List<Member> two = List.of(new Member("two", BUSY), new Member("two", BUSY));
        soon().until(() -> {
            two.forEach(member -> member.consumer.poll(Duration.ofMillis(50)));
            return two.stream().allMatch(member -> member.consumer.assignment().size() == 1);
        });
        two.forEach(member -> member.consumer.commitSync());
        sandbox.awaitPromotable(WEST);
        sandbox.twinlog(WEST, "switchover");
        sandbox.awaitPromotable(EAST);
        sandbox.twinlog(EAST, "switchover");
        sandbox.awaitPromotable(WEST);
        west.awaitEnd(QUIET, CUT + UNREAD);

        sandbox.cut(EAST, WEST);
        east.produce(ORDERS, LOST);
        if (Files.isExecutable(PYTHON)) {
            Path script = ROOT.resolve("system-tests/src/test/python/newcomer.py");
            librdkafka = new ProcessBuilder(PYTHON.toString(), script.toString(), sandbox.clients(), ORDERS.topic())
                    .redirectError(dir.resolve("newcomer.log").toFile())
                    .start();
            assertThat(librdkafka.inputReader().readLine()).isEqualTo(Integer.toString(CUT + LOST));
        }
        PROTOCOLS.forEach(protocol -> join("new-" + protocol, ORDERS, "group.protocol", protocol));
        join("earliest", ORDERS, "auto.offset.reset", "earliest");
        sandbox.kill(EAST);
        sandbox.twinlog(WEST, "failover");
        west.produce(ORDERS, NEW);
        west.produce(QUIET, NEW);
    }

    @AfterAll
    void stop() {
        try {
            members.forEach(member -> member.consumer.close(CloseOptions.timeout(Duration.ZERO)));
            if (librdkafka != null) {
                librdkafka.destroyForcibly().onExit().join();
            }
        } finally {
            sandbox.close();
        }
    }

    @Test
    @Order(1)
    void aGroupThatBeganWithinTheLossResumesAtTheCutAndThenSeesTheTrueEnd() {
        for (String protocol : PROTOCOLS) {
            Member member = member("new-" + protocol);

            assertThat(member.resume(ORDERS)).as(protocol).isEqualTo(CUT);
            assertThat(member.consumer.endOffsets(Set.of(ORDERS))).containsValue((long) CUT + NEW);
        }
    }

    @Test
    @Order(2)
    void soDoesOneOnLibrdkafka() throws IOException {
        assumeTrue(librdkafka != null, "run .ci/run once to install librdkafka");
        Process member = Objects.requireNonNull(librdkafka);
        member.outputWriter().append('\n').flush();

        assertThat(member.inputReader().readLine()).isEqualTo(Integer.toString(CUT));
    }

    @Test
    @Order(3)
    void oneThatIsSetToEarliestGetsTheWholeLog() {
        assertThat(member("earliest").resume(ORDERS)).isZero();
    }

    @Test
    @Order(4)
    void aDismissedMemberResumesWhereItBeganInAPartitionWithoutACommit() {
        for (String protocol : PROTOCOLS) {
            assertThat(member("committing-" + protocol).resume(QUIET))
                    .as(protocol)
                    .isEqualTo(CUT);
        }
    }

    @Test
    @Order(5)
    void aClientThatIsNoMemberIsToldTheTrueEnd() {
        try (KafkaConsumer<String, String> monitor = west.consumer("group.id", "new-classic")) {
            assertThat(monitor.committed(Set.of(ORDERS)).get(ORDERS)).isNull();
            assertThat(monitor.endOffsets(Set.of(ORDERS))).containsValue((long) CUT + NEW);
        }
    }

    @Test
    @Order(5)
    void theResetIsAnsweredAndEndedAtEveryVersion() {
        join("versions", ORDERS, "client.id", "twinlog");
        Uuid id = west.admin(admin -> admin.describeTopics(List.of(ORDERS.topic()))
                        .topicNameValues()
                        .get(ORDERS.topic()))
                .topicId();
        var requests = new AnyVersion("versions", ORDERS.topic(), id);
        List<ApiKeys> apis = List.of(ApiKeys.OFFSET_FETCH, ApiKeys.LIST_OFFSETS, ApiKeys.FETCH);
        // The first round ends the member's own reset.
        for (int round = -1; round < ApiKeys.FETCH.allVersions().size(); round++) {
            int turn = round;
            List<AbstractRequest> asked = apis.stream()
                    .map(api -> {
                        List<Short> versions = ConsumerPair.versions(api);
                        return requests.request(
                                api, versions.get(Math.floorMod(turn, versions.size())), Map.of("timestamp", -1L));
                    })
                    .toList();
            try (KafkaConnection coordinator = connect(west.coordinatorOf("versions"));
                    KafkaConnection leader = connect(ORDERS);
                    KafkaConnection other = connect(ORDERS)) {
                if (round >= 0) {
                    coordinator.exchange(asked.get(0), LIMIT);
                }
                assertThat(listed(leader, asked.get(1))).as("round " + round).isEqualTo(CUT);
                leader.exchange(asked.get(2), LIMIT);
                assertThat(listed(other, asked.get(1))).as("round " + round).isEqualTo(CUT + NEW);
            }
        }
    }

    @Test
    @Order(5)
    void theFirstMemberOfAClassicGroupWaitsAMomentForTheOthers() {
        var join = new AnyVersion("two", BUSY.topic(), Uuid.ZERO_UUID)
                .request(
                        ApiKeys.JOIN_GROUP,
                        (short) 3,
                        Map.of("session_timeout_ms", 10_000L, "rebalance_timeout_ms", 10_000L));
        try (KafkaConnection coordinator = connect(west.coordinatorOf("two"))) {
            long began = System.nanoTime();

            assertThat(coordinator.exchange(join, LIMIT).errorCounts()).containsOnlyKeys(Errors.NONE);

            assertThat(Duration.ofNanos(System.nanoTime() - began)).isGreaterThan(Duration.ofSeconds(1));
        }
    }

    private KafkaConnection connect(TopicPartition led) {
        var leader = west.describe(led).leader();
        return KafkaConnection.open(Endpoint.parse(leader.host() + ":" + leader.port()), Dialer.of(Map::of), LIMIT);
    }

    private static long listed(KafkaConnection leader, AbstractRequest request) {
        return ((ListOffsetsResponse) leader.exchange(request, LIMIT))
                .topics()
                .get(0)
                .partitions()
                .get(0)
                .offset();
    }

    @Test
    @Order(6)
    void aLeaderThatDiesBeforeTheMemberAsksItCostsNoRecord() {
        int leader = west.describe(ORDERS).leader().id();
        String group = Stream.iterate(0, i -> i + 1)
                .map(i -> "replacement-" + i)
                .filter(name -> west.describe(west.coordinatorOf(name)).leader().id() != leader)
                .findFirst()
                .orElseThrow();
        Member member = new Member(group, ORDERS);
        member.onAssigned = () -> {
            assertThat(member.consumer.committed(Set.of(ORDERS)).get(ORDERS)).isNull();
            sandbox.stop(WEST + "/" + leader);
            member.consumer.seekToEnd(Set.of(ORDERS));
        };

        assertThat(member.firstOffset(ORDERS)).isEqualTo(CUT);
    }

    @Test
    @Order(7)
    @Timeout(420)
    @EnabledIfSystemProperty(named = "twinlog.slow", matches = "true", disabledReason = "it waits for five minutes")
    void longAfterTheFailoverLatestIsTheEndAgainAndAStaleFirstCommitIsStillRefused() throws InterruptedException {
        Thread.sleep(Duration.ofMinutes(5).toMillis());

        try (KafkaConsumer<String, String> stale = west.consumer("group.id", "asleep")) {
            assertThatThrownBy(() -> stale.commitSync(Map.of(ORDERS, new OffsetAndMetadata(CUT + LOST))))
                    .isInstanceOf(CommitFailedException.class);
        }
        assertThat(west.offset("asleep", ORDERS)).isEqualTo(-1);
        assertThat(join("much-later", ORDERS).consumer.position(ORDERS)).isEqualTo(CUT + NEW);
    }

    private Member member(String group) {
        return Objects.requireNonNull(byGroup.get(group));
    }

    /** Returns once it has a position, from which it reads nothing. */
    private Member join(String group, TopicPartition partition, String... settings) {
        Member member = new Member(group, partition, settings);
        member.onAssigned = () -> member.consumer.pause(member.consumer.assignment());
        soon().until(() -> {
            member.consumer.poll(Duration.ofMillis(50));
            return member.consumer.assignment().contains(partition);
        });
        member.consumer.position(partition, LIMIT);
        member.onAssigned = () -> member.consumer.resume(member.consumer.assignment());
        byGroup.put(group, member);
        return member;
    }

    private final class Member implements ConsumerRebalanceListener {
        final KafkaConsumer<String, String> consumer;
        final AtomicInteger losses = new AtomicInteger();
        Runnable onAssigned = () -> {};

        Member(String group, TopicPartition partition, String... settings) {
            consumer = Clients.following(sandbox)
                    .consumer(Stream.concat(
                                    Stream.of("group.id", group, "auto.offset.reset", "latest"), Stream.of(settings))
                            .toArray(String[]::new));
            members.add(this);
            consumer.subscribe(List.of(partition.topic()), this);
        }

        long resume(TopicPartition partition) {
            long first = firstOffset(partition);
            assertThat(losses).as("it was dismissed").hasPositiveValue();
            return first;
        }

        long firstOffset(TopicPartition partition) {
            return soon().until(() -> consumer.poll(Duration.ofMillis(50)).records(partition), read -> !read.isEmpty())
                    .get(0)
                    .offset();
        }

        @Override
        public void onPartitionsAssigned(Collection<TopicPartition> partitions) {
            onAssigned.run();
        }

        @Override
        public void onPartitionsRevoked(Collection<TopicPartition> partitions) {
            losses.incrementAndGet();
        }
    }
}
