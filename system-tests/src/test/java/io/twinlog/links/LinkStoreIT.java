package io.twinlog.links;

import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.agent.controller.ControllerCalls;
import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.sync.TopicSpec;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.Uuid;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Links in the metadata log of three combined nodes a cluster, through bad calls, a lost quorum and a failover. */
@ExtendWith(InOrder.class)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class LinkStoreIT {
    private static final Duration TIMEOUT = Duration.ofSeconds(20);

    private static Sandbox sandbox;
    private static Side east;
    private static Side west;
    private static Connections connections;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        sandbox = Sandbox.up(dir, SandboxOptions.asynchronous().controllers(3).combined());
        east = new Side(sandbox, "east");
        west = new Side(sandbox, "west");
        connections = new Connections(Dialer.of(Map::of));
    }

    @AfterAll
    static void stop() {
        connections.close();
        east.close();
        west.close();
        sandbox.close();
    }

    @Test
    @Order(1)
    void badChangesAreRefusedAndTheControllerStaysActive() throws Exception {
        UUID taken = uuid(east.create("orders", 2, Map.of()));
        eventually(() -> assertThat(west.topics()).contains("orders"));
        long epoch = west.admin.describeMetadataQuorum().quorumInfo().get().leaderEpoch();
        Node active = activeController();
        Link link = call(active, new Store.ReadLinks()).links().get(0);
        LinkVersion stale =
                new LinkVersion(link.name(), link.spec().id(), link.state().version() - 1);

        assertThat(call(active, new Store.CommitLink(stale, null, Map.of())))
                .isEqualTo(new Store.Committed(false, link));
        // As text it has 9 MiB, deflated or not.
        byte[] noise = new byte[27 << 18];
        new Random(1).nextBytes(noise);
        Map<String, String> tooLarge = Map.of("big", Base64.getEncoder().encodeToString(noise));
        assertThatThrownBy(() -> call(active, new Store.CommitLink(link.at(), link, tooLarge)))
                .hasMessageContaining("does not fit");
        assertThatThrownBy(() -> call(active, new Store.CommitLink(link.at(), link, Map.of("", "{"))))
                .isInstanceOf(Refusal.class);
        assertThatThrownBy(() -> call(active, new Store.RaiseEpochs(stale)))
                .hasMessageContaining("no longer at version");
        assertThat(call(
                                active,
                                new ControllerCalls.MirrorTopics(
                                        link.at(),
                                        List.of(
                                                new TopicSpec("same-id", taken, 1, 3, Map.of()),
                                                new TopicSpec("orders", UUID.randomUUID(), 1, 3, Map.of()),
                                                new TopicSpec(
                                                        "bad-setting",
                                                        UUID.randomUUID(),
                                                        1,
                                                        3,
                                                        Map.of("retention.ms", "soon")))))
                        .refused())
                .containsOnlyKeys("same-id", "orders", "bad-setting");
        assertThat(call(active, new Store.CommitLink(link.at(), link, Map.of("big", "x".repeat(4 << 20))))
                        .applied())
                .isTrue();
        assertThat(call(active, new Store.CommitLink(link.at(), link, Map.of("big", "")))
                        .applied())
                .isTrue();
        call(active, new ControllerCalls.ClaimProducerIds());

        assertThat(west.admin.describeMetadataQuorum().quorumInfo().get().leaderEpoch())
                .isEqualTo(epoch);
    }

    @Test
    @Order(2)
    void aRepeatedBumpRaisesTheEpochOnce() throws Exception {
        int before = west.end("orders", 0).leaderEpoch().orElseThrow();
        Store.Bump bump =
                new Store.Bump(new PartitionId(uuid(west.describe("orders").topicId()), 0), before);
        for (int i = 0; i < 2; i++) {
            call(activeController(), new Store.BumpEpochs(List.of(bump, bump)));
        }
        eventually(() -> assertThat(west.end("orders", 0).leaderEpoch()).contains(before + 1));
    }

    @Test
    @Order(3)
    void aControllerWithoutItsQuorumDoesNotAnswerARead() throws Exception {
        Node active = activeController();
        List<Node> others = sandbox.west().controllers().stream()
                .filter(node -> node.id() != active.id())
                .toList();
        others.forEach(node -> sandbox.pause(node.name()));
        try {
            assertThatThrownBy(() -> call(active, new Store.ReadLinks())).isInstanceOf(NoAnswer.class);
        } finally {
            others.forEach(node -> sandbox.resume(node.name()));
        }
        eventually(
                () -> assertThat(call(activeController(), new Store.ReadLinks()).links())
                        .hasSize(1));
    }

    @Test
    @Order(4)
    void whatTheNewWriterNeverGotIsQuarantinedAtRejoin() throws Exception {
        Uuid orders = east.describe("orders").topicId();
        east.write("orders", 0, 2);
        eventually(() -> assertThat(west.end("orders", 0).offset()).isEqualTo(2));
        sandbox.awaitPromotable("west");
        sandbox.cut("east", "west");
        sandbox.cut("west", "east");
        east.create("late", 1, Map.of());
        east.grow("orders", 3);
        east.write("late", 0, 4);
        east.write("orders", 0, 3);
        east.write("orders", 2, 6);
        sandbox.kill("east");
        sandbox.twinlog("west", "failover");
        // No sooner, or the relay would deliver what it has held back to fetches that are still waiting.
        sandbox.heal("east");
        Uuid late = west.create("late", 2, Map.of());
        west.write("orders", 0, 1);
        sandbox.start("east");

        JsonNode report = sandbox.twinlog("east", "rejoin");

        List<String> dropped = new ArrayList<>();
        report.get("partitions")
                .forEach(range -> dropped.add(range.get("topic").asText() + "-" + range.get("partition") + " "
                        + range.get("suffix_start") + ".." + range.get("suffix_end")));
        assertThat(dropped).containsExactlyInAnyOrder("late-0 0..4", "orders-0 2..5", "orders-2 0..6");
        assertThat(sandbox.run("east", "quarantine", "export")
                        .orThrow()
                        .stdout()
                        .lines())
                .hasSize(4 + 3 + 6);
        east.awaitTopic("late", late, 2);
        east.awaitTopic("orders", orders, 2);
        eventually(() -> assertThat(east.end("orders", 0).offset()).isEqualTo(3));
        sandbox.twinlog("east", "verify");
    }

    @Test
    @Order(5)
    void aSwitchoverKeepsEveryTopicThatWasCreatedDuringIt() throws Exception {
        CompletableFuture<?> switchover = CompletableFuture.runAsync(() -> sandbox.twinlog("east", "switchover"));
        Map<String, Uuid> created = new HashMap<>();
        // Until the fence refuses one.
        assertThatThrownBy(() -> {
                    for (int i = 0; !switchover.isDone(); i++) {
                        created.put("busy-" + i, west.create("busy-" + i, 1, Map.of()));
                        Thread.sleep(100);
                    }
                    west.create("too-late", 1, Map.of());
                })
                .hasMessageContaining("not the writer");
        switchover.get();
        assertThat(created).isNotEmpty().allSatisfy((topic, id) -> east.awaitTopic(topic, id, 1));
    }

    private static UUID uuid(Uuid id) {
        return new UUID(id.getMostSignificantBits(), id.getLeastSignificantBits());
    }

    private static Node activeController() throws Exception {
        int id = west.admin.describeMetadataQuorum().quorumInfo().get().leaderId();
        return sandbox.west().controllers().stream()
                .filter(node -> node.id() == id)
                .findFirst()
                .orElseThrow();
    }

    private static <R> R call(Node controller, Call<R> call) {
        return Carrier.send(
                        connections,
                        Endpoint.parse(controller.address(Node.CONTROLLER)),
                        Envelope.of(call, TIMEOUT, null))
                .open(call);
    }
}
