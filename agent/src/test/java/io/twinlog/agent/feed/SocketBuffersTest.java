package io.twinlog.agent.feed;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import java.util.Properties;
import kafka.server.KafkaConfig;
import org.junit.jupiter.api.Test;

class SocketBuffersTest {
    @Test
    void theKernelSizesAFollowersBufferUnlessTheOperatorHas() {
        assertThat(followersBuffer(Map.of())).isEqualTo(-1);
        assertThat(followersBuffer(Map.of("replica.socket.receive.buffer.bytes", "65536")))
                .isEqualTo(65_536);
    }

    private static int followersBuffer(Map<String, String> chosen) {
        Properties settings = new Properties();
        settings.putAll(Map.of(
                "process.roles",
                "broker",
                "node.id",
                "1",
                "controller.quorum.voters",
                "2@localhost:9093",
                "controller.listener.names",
                "CONTROLLER"));
        settings.putAll(chosen);
        KafkaConfig config = KafkaConfig.fromProps(settings, false);
        SocketBuffers.leaveFollowersToKernel(config);
        return config.replicaSocketReceiveBufferBytes();
    }
}
