package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.OffsetSpec;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;

/** One broker a side, with a link in each direction and a share group that reads throughout. */
final class ConsumerPair implements AutoCloseable {
    static final TopicPartition ORDERS = new TopicPartition("app-orders", 0);
    static final TopicPartition QUIET = new TopicPartition("app-orders", 1);
    static final TopicPartition JOBS = new TopicPartition("app-jobs", 0);
    static final TopicPartition FOREIGN = new TopicPartition("other-rates", 0);
    static final long CUT = 100;

    final Sandbox sandbox;
    final Clients east;
    final Clients west;
    final Clients following;
    final ShareReader jobs;
    final int oldEpoch;
    /** Members that the failover keeps. */
    final List<KafkaConsumer<String, String>> neverCommitting = new ArrayList<>();

    private final List<KafkaConsumer<String, String>> consumers = new ArrayList<>();
    private final Uuid ordersId;

    ConsumerPair(Path dir) {
        sandbox = Sandbox.up(
                dir,
                new SandboxOptions()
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

    @Override
    public void close() {
        try {
            consumers.forEach(consumer -> consumer.close(CloseOptions.timeout(Duration.ZERO)));
            jobs.close();
        } finally {
            sandbox.close();
        }
    }

    static List<Short> versions(ApiKeys api) {
        return api.allVersions().stream()
                .filter(version -> version <= api.latestVersion(false))
                .toList();
    }

    /** On a connection of its own. */
    AbstractResponse ask(String cluster, String listener, ApiKeys api, short version, String group) {
        try (KafkaConnection client = connect(cluster, listener)) {
            return client.exchange(
                    about(group)
                            .request(
                                    api,
                                    version,
                                    Map.of("acks", 1L, "timeout_ms", 5000L, "session_timeout_ms", 10_000L)),
                    LIMIT);
        }
    }

    /** At every version. Some answers have a second code, for the whole request. */
    void expect(String cluster, String listener, ApiKeys api, String group, Errors error) {
        for (short version : versions(api)) {
            assertThat(ask(cluster, listener, api, version, group).errorCounts().keySet())
                    .as(api + " " + version)
                    .contains(error)
                    .isSubsetOf(error, Errors.NONE);
        }
    }

    AnyVersion about(String group) {
        return new AnyVersion(group, ORDERS.topic(), ordersId);
    }

    KafkaConnection connect(String cluster, String listener) {
        return KafkaConnection.open(
                Endpoint.parse(sandbox.cluster(cluster).brokers().get(0).address(listener)), Dialer.of(Map::of), LIMIT);
    }

    void switchOver(String cluster) {
        soon().until(() -> sandbox.run(cluster, "status", "--link", Sandbox.LINK)
                .json()
                .path("promotable")
                .asBoolean());
        sandbox.twinlog(cluster, "switchover", "--link", Sandbox.LINK);
    }

    KafkaConsumer<String, String> subscribed(Clients clients, String... settings) {
        KafkaConsumer<String, String> consumer = clients.consumer(settings);
        consumers.add(consumer);
        consumer.subscribe(List.of(ORDERS.topic()));
        return consumer;
    }

    static void poll(KafkaConsumer<String, String> consumer, long count) {
        AtomicLong read = new AtomicLong();
        soon().until(() -> read.addAndGet(consumer.poll(Duration.ofMillis(50)).count()) >= count);
    }

    void awaitJobs(Clients writer, long first) {
        List<Long> all = LongStream.range(first, end(writer, JOBS)).boxed().toList();
        soon().until(() -> new HashSet<>(jobs.read()).containsAll(all));
    }

    static long end(Clients cluster, TopicPartition partition) {
        return cluster.admin(admin -> admin.listOffsets(Map.of(partition, OffsetSpec.latest()))
                        .partitionResult(partition))
                .offset();
    }
}
