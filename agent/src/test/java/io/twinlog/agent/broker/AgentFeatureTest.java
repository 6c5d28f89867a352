package io.twinlog.agent.broker;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Refusal;
import io.twinlog.core.call.ProtocolVersion;
import java.util.List;
import java.util.Map;
import org.apache.kafka.metadata.BrokerRegistration;
import org.apache.kafka.metadata.VersionRange;
import org.junit.jupiter.api.Test;

class AgentFeatureTest {
    @Test
    void aBrokerDoesNotStartBesideOneOfTheFirstRelease() {
        var brokers = List.of(broker(1, ProtocolVersion.LATEST, true), broker(2, ProtocolVersion.FIRST, false));

        assertThatThrownBy(() -> AgentFeature.checkNoneIsFirst(1, brokers, List.of()))
                .isInstanceOf(Refusal.class)
                .hasMessageContainingAll("0.1.0", "broker 2", "0.2.1");
        assertThatThrownBy(() -> AgentFeature.checkEveryNode(brokers, List.of()))
                .hasMessageContainingAll("0.1.0", "broker 2");
        assertThat(AgentFeature.spokenByAll(brokers, List.of())).isEqualTo(ProtocolVersion.FIRST);
    }

    @Test
    void aStoppedClusterOfTheFirstReleaseStartsAndKeepsItsOldBrokersOut() {
        var brokers = List.of(broker(1, ProtocolVersion.LATEST, false), broker(2, ProtocolVersion.FIRST, true));

        AgentFeature.checkNoneIsFirst(1, brokers, List.of());

        assertThat(AgentFeature.spokenByAll(brokers, List.of())).isEqualTo(ProtocolVersion.SECOND);
    }

    private static BrokerRegistration broker(int id, int protocol, boolean fenced) {
        return new BrokerRegistration.Builder()
                .setId(id)
                .setFenced(fenced)
                .setSupportedFeatures(Map.of(AgentFeature.NAME, VersionRange.of(0, protocol)))
                .build();
    }
}
