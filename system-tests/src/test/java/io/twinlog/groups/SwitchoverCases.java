package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.groups.ConsumerPair.CUT;
import static io.twinlog.groups.ConsumerPair.FOREIGN;
import static io.twinlog.groups.ConsumerPair.JOBS;
import static io.twinlog.groups.ConsumerPair.ORDERS;
import static io.twinlog.groups.ConsumerPair.poll;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.IntStream;
import org.apache.kafka.clients.admin.ListShareGroupOffsetsSpec;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.consumer.CloseOptions;
import org.apache.kafka.clients.consumer.CommitFailedException;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.consumer.SubscriptionPattern;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.ApiVersionsRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;

/** What crosses a switchover, there and back. They run in {@link ConsumersIT}. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class SwitchoverCases {
    private static final int CROWD = 150;

    private final ConsumerPair pair;

    private final Clients east;
    private final Clients west;

    SwitchoverCases(ConsumerPair pair) {
        this.pair = pair;

        east = pair.east;
        west = pair.west;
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
        try (KafkaConnection other = pair.connect(WEST, Node.DIRECT)) {
            other.exchange(
                    new ApiVersionsRequest(
                            new ApiVersionsRequestData()
                                    .setClientSoftwareName("librdkafka")
                                    .setClientSoftwareVersion("2"),
                            (short) 3),
                    LIMIT);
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
            return !pair.jobs.read().isEmpty();
        });
        pair.jobs.hold(true);
        east.produce(JOBS, 2000);
        // Kafka has stored no start offset for a partition in which nothing was acknowledged.
        east.produce(new TopicPartition(JOBS.topic(), 1), 5);
        east.reset("app-foreign", FOREIGN, 30);
        east.reset("app-stray", ORDERS, 10);
        west.awaitOffset("app-stray", ORDERS, 10);
        KafkaConsumer<String, String> stray = pair.subscribed(west, "group.id", "app-stray");
        poll(stray, CUT - 10);
        stray.commitSync();
        Map<String, Integer> epochs = new HashMap<>();
        try (KafkaConnection writer = pair.connect(EAST, Node.DIRECT)) {
            IntStream.range(0, CROWD)
                    .forEach(i -> epochs.put(
                            "member-" + i, heartbeat(writer, "member-" + i, 0).memberEpoch()));
        }

        pair.switchOver(WEST);

        assertThat(west.offset("app-foreign", FOREIGN)).isEqualTo(30);
        assertThatThrownBy(stray::commitSync).isInstanceOf(CommitFailedException.class);
        assertThat(west.offset("app-stray", ORDERS)).isEqualTo(10);
        try (KafkaConnection writer = pair.connect(WEST, Node.DIRECT)) {
            epochs.forEach((member, epoch) -> assertThat(
                            Errors.forCode(heartbeat(writer, member, epoch).errorCode()))
                    .isEqualTo(Errors.NONE));
        }
        stray.close(CloseOptions.timeout(Duration.ZERO));
    }

    @Test
    @Order(3)
    void aShareGroupGoesOnAndSkipsNothingThereAndBack() {
        long first = pair.jobs.read().get(0);
        pair.jobs.hold(false);
        pair.awaitJobs(west, first);
        soon().until(() -> pair.jobs.readElsewhere().size() == 5);
        long before = pair.jobs.read().size();
        // Kafka stores a start offset with the next acknowledgement.
        soon().until(() -> {
            west.produce(JOBS, 1);
            var stored = west.admin(
                            admin -> admin.listShareGroupOffsets(Map.of("app-queue", new ListShareGroupOffsetsSpec()))
                                    .partitionsToOffsetInfo("app-queue"))
                    .get(JOBS);
            return stored != null && stored.startOffset() > first + 2000;
        });

        pair.switchOver(EAST);
        east.produce(JOBS, 10);

        pair.awaitJobs(east, first);
        assertThat(pair.jobs.read().size() - before)
                .as("it did not go back to where it left this cluster")
                .isLessThan(1000);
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
}
