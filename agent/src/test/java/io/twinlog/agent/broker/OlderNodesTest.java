package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.image.ClusterImage;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.VersionRange;
import org.junit.jupiter.api.Test;

class OlderNodesTest {
    private final List<String> reasons = new ArrayList<>();
    private long nanos;
    private final OlderNodes watch = new OlderNodes(() -> nanos, refusal -> reasons.add(refusal.getMessage()));

    @Test
    void aNodeStopsBesideARunningBrokerOfTheFifthProtocolAndNamesIt() {
        outlast(broker(5, false), true);

        assertThat(reasons).singleElement().asString().contains("broker 7", "0.5.1");
    }

    @Test
    void theLastReleaseAStoppedBrokerAndAClusterWithNoLinkStopNothing() {
        outlast(broker(6, false), true);
        outlast(broker(5, true), true);
        outlast(broker(5, false), false);

        assertThat(reasons).isEmpty();
    }

    @Test
    void aClusterThatWasUpgradedWhileStoppedStarts() {
        watch.see(broker(5, false), true);
        nanos += OlderNodes.GRACE.toNanos();
        watch.see(broker(5, false), true);
        outlast(broker(7, false), true);

        assertThat(reasons).isEmpty();
    }

    private void outlast(ClusterImage nodes, boolean linked) {
        watch.see(nodes, linked);
        nanos += OlderNodes.GRACE.toNanos() + 1;
        watch.see(nodes, linked);
    }

    private static ClusterImage broker(int protocol, boolean fenced) {
        BrokerRegistration broker = new BrokerRegistration.Builder()
                .setId(7)
                .setIncarnationId(Uuid.ONE_UUID)
                .setFenced(fenced)
                .setSupportedFeatures(Map.of(AgentFeature.NAME, VersionRange.of(0, protocol)))
                .build();
        return new ClusterImage(Map.of(7, broker), Map.of());
    }
}
