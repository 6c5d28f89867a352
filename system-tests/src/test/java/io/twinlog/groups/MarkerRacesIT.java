package io.twinlog.groups;

import static io.twinlog.groups.Clients.LIMIT;
import static io.twinlog.groups.Clients.soon;
import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.jdi.ThreadReference;
import io.twinlog.Brokers;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.common.ElectionType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarker;
import org.apache.kafka.common.message.WriteTxnMarkersRequestData.WritableTxnMarkerTopic;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.WriteTxnMarkersRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A marker in a log that awaits its cut would make it pass for cut. Staged by holding brokers' threads. */
@SuppressWarnings("try")
class MarkerRacesIT {
    private static final TopicPartition PAY = new TopicPartition("pay", 0);
    private static final String CUTTER = "io.twinlog.agent.mirror.cut.Cutter";

    @Test
    void aFollowerThatIsElectedWhileItHandlesAMarkerKeepsItOutOfAnUncutLog(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = SandboxOptions.asynchronous()
                .brokers(2)
                .internalPartitions(1)
                .jvmOption(Breakpoint.OPTION)
                .setting("auto.leader.rebalance.enable", "false");
        try (Sandbox sandbox = Sandbox.up(dir, options)) {
            Clients west = Clients.direct(sandbox, WEST);
            mirrorOneRecord(sandbox, west);
            List<Node> brokers = sandbox.west().brokers();
            int first = west.describe(PAY).leader().id() == brokers.get(0).id() ? 0 : 1;
            Node leader = brokers.get(first);
            Node follower = brokers.get(1 - first);
            sandbox.kill(EAST);

            try (Breakpoint firstCut = new Breakpoint(sandbox, leader, CUTTER, "findCut");
                    Breakpoint onFollower = new Breakpoint(sandbox, follower, CUTTER, "findCut");
                    KafkaConnection connection = KafkaConnection.open(
                            Endpoint.parse(follower.address(Node.DIRECT)), Dialer.of(Map::of), LIMIT)) {
                assertThat(sandbox.twinlog(WEST, "failover").path("pending")).hasSize(1);
                soon().until(() -> sandbox.twinlog(WEST, "status")
                                .at("/figures/leased_brokers")
                                .asInt()
                        == 2);
                onFollower.add("kafka.server.KafkaApis", "handleWriteTxnMarkersRequest");
                connection.send(abort(), LIMIT);
                ThreadReference marker = onFollower.await();

                west.place(PAY, List.of(follower.id(), leader.id()));
                west.admin(admin ->
                        admin.electLeaders(ElectionType.PREFERRED, Set.of(PAY)).partitions());
                // Only a leader begins a cut.
                onFollower.await();
                marker.resume();

                assertThat(connection.receive(LIMIT).errorCounts()).containsOnlyKeys(Errors.NOT_LEADER_OR_FOLLOWER);
            }
            west.produce(PAY, 1);
            assertThat(west.readAll(PAY.topic()))
                    .extracting(record -> record.offset())
                    .containsExactly(0L, 1L);
        }
    }

    private static void mirrorOneRecord(Sandbox sandbox, Clients west) {
        Clients east = Clients.direct(sandbox, EAST);
        east.admin(admin -> admin.createTopics(List.of(new NewTopic(PAY.topic(), 1, (short) 2)))
                .all());
        List.of(EAST, WEST).forEach(cluster -> Brokers.awaitTopic(sandbox, cluster, PAY.topic()));
        east.produce(PAY, 1);
        west.awaitEnd(PAY, 1);
        sandbox.awaitPromotable(WEST);
    }

    private static WriteTxnMarkersRequest abort() {
        var topic = new WritableTxnMarkerTopic().setName(PAY.topic()).setPartitionIndexes(List.of(PAY.partition()));
        var marker = new WritableTxnMarker().setProducerId(1).setTopics(List.of(topic));
        return new WriteTxnMarkersRequest.Builder(new WriteTxnMarkersRequestData().setMarkers(List.of(marker)))
                .build((short) 1);
    }
}
