package io.twinlog.system.clients;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.system.clients.Wire.get;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.Brokers;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.NewPartitionReassignment;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.KafkaFuture;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.TopicPartitionInfo;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.serialization.StringSerializer;
import org.awaitility.core.ConditionFactory;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** An unclean election discards a batch that had crossed unanswered, and a failover brings it back. It is stored once. */
class TornFailoverIT {
    private static final String TOPIC = "torn";
    private static final TopicPartition TORN = new TopicPartition(TOPIC, 0);
    private static final TopicPartition TWIN = new TopicPartition("twin", 0);
    private static final String UNANSWERED = "unanswered";
    private static final long PRODUCER = 900_001;
    private static final long OTHER = 900_002;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    private Path dir;

    private Sandbox sandbox;

    @AfterEach
    void stop() {
        sandbox.close();
    }

    @Test
    void whenTheStandbysLeaderDiesBeforeItsFollowerHasTruncated() {
        // Long enough for a frozen follower to stay in sync.
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().setting(WEST, "broker.session.timeout.ms", "25000"));
        // Being new, it holds nothing of the quarantine, for which a truncation waits.
        Node follower = sandbox.addBroker(WEST);
        Node leader = sandbox.west().brokers().get(1);
        for (TopicPartition partition : List.of(TORN, TWIN)) {
            create(partition, 101, 102);
            placeOnStandby(partition, leader.id(), follower.id());
        }
        try (Wire east = new Wire(sandbox.east().direct(), true)) {
            List.of(TORN, TWIN).forEach(partition -> east.produceUntilAnswered(partition.topic(), PRODUCER, 0));
            sandbox.stop("east/102");
            for (TopicPartition partition : List.of(TORN, TWIN)) {
                east.produceUntilAnswered(partition.topic(), PRODUCER, 1);
                east.produceUntilAnswered(partition.topic(), PRODUCER, 2, UNANSWERED);
                eventually().until(() -> values(WEST, partition).size() == 3);
            }
            sandbox.stop("east/101");
            sandbox.start("east/102");

            // The wait ends as soon as the follower has truncated.
            freezeAndTear(TWIN, leader, follower);
            Set<Errors> refusals = refusalsFor2Seconds(east, TWIN);
            sandbox.resume(follower.name());
            assertThat(east.produceUntilAnswered(TWIN.topic(), PRODUCER, 2).errorCode())
                    .isEqualTo(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());

            freezeAndTear(TORN, leader, follower);
            refusals.addAll(refusalsFor2Seconds(east, TORN));
            sandbox.kill(leader.name());
            sandbox.resume(follower.name());
            sandbox.kill(EAST);
            eventually().until(() -> describe(WEST, TORN).leader().id() == follower.id());

            failOverAndRetry(2, refusals.contains(Errors.OUT_OF_ORDER_SEQUENCE_NUMBER));
            assertThat(values(WEST, TORN)).containsExactly("0", "1", UNANSWERED);
            assertThat(refusals).containsOnly(Errors.NOT_LEADER_OR_FOLLOWER);
        }
    }

    @Test
    void whenItsProducerLostEveryBatchAndTheElectedLeaderIsReplaced() {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous());
        create(TORN, 101, 102, 103);
        Map<String, Object> settings =
                new HashMap<>(sandbox.clientSettings(sandbox.east().direct()));
        settings.putAll(Map.of("delivery.timeout.ms", 30_000, "request.timeout.ms", 10_000));
        try (Wire east = new Wire(sandbox.east().direct(), true);
                var stock = new KafkaProducer<>(settings, new StringSerializer(), new StringSerializer())) {
            List.of("east/102", "east/103").forEach(sandbox::stop);
            Transactors.send(stock, TOPIC, "stock");
            east.produceUntilAnswered(TOPIC, PRODUCER, 0);
            east.produceUntilAnswered(TOPIC, PRODUCER, 1, UNANSWERED);
            eventually().until(() -> values(WEST, TORN).size() == 3);
            sandbox.cut(EAST, WEST);
            sandbox.cut(WEST, EAST);
            sandbox.stop("east/101");
            sandbox.launch("east/102");
            sandbox.start("east/103");
            sandbox.start("east/102");
            // The next leader sees the election as a follower.
            int elected = electUncleanly(TORN);
            eventually().until(() -> describe(EAST, TORN).isr().size() == 2);
            sandbox.stop("east/" + elected);
            eventually().until(() -> describe(EAST, TORN).leader().id() != elected);
            east.produceUntilAnswered(TOPIC, OTHER + 1, 0, "ready");

            // No send waits for the standby, and no second batch overtakes a first.
            Transactors.send(stock, TOPIC, "stock again");
            assertThat(east.produce(TOPIC, OTHER, 1, -1).errorCode()).isNotZero();
            east.produceUntilAnswered(TOPIC, OTHER, 0);
            east.produceUntilAnswered(TOPIC, OTHER, 1);
            assertThat(values(EAST, TORN)).containsExactly("ready", "stock again", "0", "1");

            short answer =
                    east.produceUntilAnswered(TOPIC, PRODUCER, 1, UNANSWERED).errorCode();
            sandbox.kill(EAST);

            failOverAndRetry(1, answer == Errors.OUT_OF_ORDER_SEQUENCE_NUMBER.code());
            assertThat(values(WEST, TORN)).containsExactly("stock", "0", UNANSWERED);
        }
    }

    /** Leaves the standby's follower with the discarded records, and its leader without them. */
    private void freezeAndTear(TopicPartition partition, Node leader, Node follower) {
        long whole = bytes(follower, partition);
        sandbox.pause(follower.name());
        // Its last fetch is answered meanwhile.
        await().pollDelay(Duration.ofSeconds(1)).until(() -> true);
        electUncleanly(partition);
        eventually().until(() -> bytes(leader, partition) < whole);
    }

    private static Set<Errors> refusalsFor2Seconds(Wire east, TopicPartition partition) {
        Set<Errors> refusals = new HashSet<>();
        await().during(Duration.ofSeconds(2)).pollInSameThread().until(() -> {
            Errors answer = Errors.forCode(
                    east.produce(partition.topic(), PRODUCER, 2, -1).errorCode());
            refusals.add(answer);
            return answer != Errors.NONE;
        });
        return refusals;
    }

    /** The old writer's last answer is lost. A client that was told "out of order" has started a new epoch. */
    private void failOverAndRetry(int sequence, boolean renumbered) {
        sandbox.twinlog(WEST, "failover");
        try (Wire west = new Wire(sandbox.west().direct(), true)) {
            var answer = renumbered
                    ? west.produceUntilAnswered(TOPIC, PRODUCER, 1, 0, UNANSWERED)
                    : west.produceUntilAnswered(TOPIC, PRODUCER, sequence, UNANSWERED);
            assertThat(answer.errorCode()).isZero();
        }
    }

    private void create(TopicPartition partition, Integer... replicas) {
        NewTopic topic = new NewTopic(partition.topic(), Map.of(0, List.of(replicas)))
                .configs(Map.of("min.insync.replicas", "1"));
        admin(EAST, admin -> admin.createTopics(List.of(topic)).all());
        Stream.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, partition.topic()));
    }

    private void placeOnStandby(TopicPartition partition, int leader, int follower) {
        var target = Optional.of(new NewPartitionReassignment(List.of(leader, follower)));
        admin(
                WEST,
                admin -> admin.alterPartitionReassignments(Map.of(partition, target))
                        .all());
        eventually().until(() -> {
            admin(
                    WEST,
                    admin -> admin.electLeaders(ElectionType.PREFERRED, Set.of(partition))
                            .partitions());
            TopicPartitionInfo now = describe(WEST, partition);
            return now.leader().id() == leader
                    && now.replicas().size() == 2
                    && now.isr().size() == 2;
        });
    }

    private int electUncleanly(TopicPartition partition) {
        return eventually()
                .until(
                        () -> {
                            admin(
                                    EAST,
                                    admin -> admin.electLeaders(ElectionType.UNCLEAN, Set.of(partition))
                                            .partitions());
                            return describe(EAST, partition).leader().id();
                        },
                        leader -> leader > 101);
    }

    private TopicPartitionInfo describe(String cluster, TopicPartition partition) {
        return admin(
                        cluster,
                        admin ->
                                admin.describeTopics(List.of(partition.topic())).allTopicNames())
                .get(partition.topic())
                .partitions()
                .get(0);
    }

    private <T> T admin(String cluster, Function<Admin, KafkaFuture<T>> work) {
        try (Admin admin =
                Admin.create(sandbox.clientSettings(sandbox.cluster(cluster).direct()))) {
            return get(work.apply(admin));
        }
    }

    private List<String> values(String cluster, TopicPartition partition) {
        return Stored.readAll(sandbox.cluster(cluster).direct(), partition.topic()).stream()
                .map(Stored::value)
                .toList();
    }

    private static long bytes(Node node, TopicPartition partition) {
        try (Stream<Path> files = Files.list(Path.of(node.logDir(), partition.toString()))) {
            return files.filter(file -> file.toString().endsWith(".log"))
                    .mapToLong(file -> file.toFile().length())
                    .sum();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static ConditionFactory eventually() {
        return await().atMost(Duration.ofSeconds(90)).pollInSameThread().ignoreExceptions();
    }
}
