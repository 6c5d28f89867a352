package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.reflect.Proxy;
import java.util.Map;
import java.util.Optional;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.Node;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.image.ClusterImage;
import org.apache.kafka.metadata.ControllerRegistration;
import org.apache.kafka.raft.RaftClient;
import org.junit.jupiter.api.Test;

class NodeReleasesTest {
    @Test
    void aControllerThatHasLeftTheQuorumHasNoRelease() {
        RaftClient<?> quorum = (RaftClient<?>) Proxy.newProxyInstance(
                getClass().getClassLoader(),
                new Class<?>[] {RaftClient.class},
                (proxy, voterNode, arguments) -> Optional.of(Node.noNode()).filter(node -> arguments[0].equals(1)));
        ClusterImage nodes = new ClusterImage(Map.of(), Map.of(1, controller(1), 2, controller(2)));

        assertThat(NodeReleases.of(nodes, quorum)).containsOnlyKeys("controller 1");
    }

    private static ControllerRegistration controller(int id) {
        return new ControllerRegistration.Builder()
                .setId(id)
                .setIncarnationId(Uuid.ONE_UUID)
                .setListeners(Map.of("CONTROLLER", new Endpoint("CONTROLLER", SecurityProtocol.PLAINTEXT, "host", id)))
                .setSupportedFeatures(Map.of())
                .build();
    }
}
