package io.twinlog.groups;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.consumer.ConsumerGroupMetadata;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.HeartbeatRequest;
import org.apache.kafka.common.requests.HeartbeatResponse;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.requests.SyncGroupResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Members keep their IDs across flips, so they can meet the timers of the last time that a cluster served them. */
class SessionsIT {
    private static final TopicPartition ORDERS = new TopicPartition("orders", 0);
    private static final Duration SHORT_SESSION = Duration.ofSeconds(15);
    private static final Duration LONGER_THAN_A_SESSION = Duration.ofSeconds(47);

    @Test
    @Timeout(240)
    void aMemberThatReturnsSoonIsNotTimedOutByItsOldSession(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
            throws Exception {
        try (Sandbox sandbox =
                Sandbox.up(dir, new SandboxOptions().brokers(1).combined().jvmOption(Breakpoint.OPTION))) {
            Clients east = Clients.direct(sandbox, EAST);
            Clients following = Clients.following(sandbox);
            east.admin(admin -> admin.createTopics(List.of(new NewTopic(ORDERS.topic(), 1, (short) 1)))
                    .all());
            east.produce(ORDERS, 1);
            try (RunningConsumer classic = new RunningConsumer(following, "classic", "classic", ORDERS);
                    RunningConsumer modern = new RunningConsumer(following, "modern", "consumer", ORDERS)) {
                List<RunningConsumer> members = List.of(classic, modern);
                members.forEach(member -> east.awaitOffset(member.group, ORDERS, 1));
                try (KafkaConsumer<String, String> hasty = following.consumer(
                        "group.id",
                        "hasty",
                        "session.timeout.ms",
                        Long.toString(SHORT_SESSION.toMillis()),
                        "heartbeat.interval.ms",
                        "500")) {
                    hasty.subscribe(List.of(ORDERS.topic()));
                    Clients.soon()
                            .until(() -> !hasty.poll(Duration.ofMillis(50)).isEmpty());
                    switchOverSlowlyPastARebalance(sandbox, hasty.groupMetadata());
                    assertThatCode(hasty::commitSync)
                            .as("a member whose heartbeats outlasted its session in the fence")
                            .doesNotThrowAnyException();
                }
                Instant expiry = Instant.now().plus(LONGER_THAN_A_SESSION);
                sandbox.awaitPromotable(EAST);

                // Between the members' return and the mark, which starts their new sessions.
                try (Breakpoint settling = new Breakpoint(
                        sandbox, sandbox.east().brokers().get(0), "io.twinlog.core.groups.GroupMark", "settled")) {
                    sandbox.twinlog(EAST, "switchover");
                    settling.await();
                    Thread.sleep(
                            Math.max(0, Duration.between(Instant.now(), expiry).toMillis()));
                }
                east.produce(ORDERS, 1);

                members.forEach(member -> east.awaitOffset(member.group, ORDERS, 2));
                assertThat(members).extracting(RunningConsumer::partitionsTaken).containsExactly(0, 0);
            }
        }
    }

    /**
     * The Java consumer throws from poll if its SyncGroup is told that the coordinator is loading, and librdkafka ends its
     * own session if its heartbeats are.
     */
    private static void switchOverSlowlyPastARebalance(Sandbox sandbox, ConsumerGroupMetadata stable) throws Exception {
        Node writer = sandbox.east().brokers().get(0);
        var sync = new SyncGroupRequest.Builder(new SyncGroupRequestData()
                .setGroupId("rebalancing")
                .setProtocolType("consumer")
                .setProtocolName("range"));
        var heartbeat = new HeartbeatRequest.Builder(new HeartbeatRequestData()
                .setGroupId(stable.groupId())
                .setMemberId(stable.memberId())
                .setGenerationId(stable.generationId()));
        CompletableFuture<?> switchover;
        Errors answer;
        Errors beat;
        try (KafkaConnection member = KafkaConnection.open(
                        Endpoint.parse(writer.address(Node.CLIENTS)), Dialer.of(Map::of), Clients.LIMIT);
                Breakpoint fenced = new Breakpoint(sandbox, writer, "io.twinlog.agent.groups.Groups", "flush")) {
            switchover = CompletableFuture.runAsync(() -> sandbox.twinlog(WEST, "switchover", "--timeout", "90s"));
            fenced.await();
            answer = member.<SyncGroupResponse>call(sync, Clients.LIMIT).error();
            beat = member.<HeartbeatResponse>call(heartbeat, Clients.LIMIT).error();
            Thread.sleep(SHORT_SESSION.plusSeconds(2).toMillis());
        }
        switchover.join();
        assertThat(answer).isEqualTo(Errors.REBALANCE_IN_PROGRESS);
        assertThat(beat).isEqualTo(Errors.NONE);
    }
}
