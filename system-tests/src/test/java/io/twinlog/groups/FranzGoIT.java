package io.twinlog.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.client.KafkaConnection;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** franz-go fails its waiting records if a connection closes on its request for metadata. This speaks in its name. */
class FranzGoIT {
    @Test
    @Timeout(180)
    void aStandbyThatHasLostItsWriterNeverHangsUpOnItsRequestForMetadata(
            @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) {
        try (Sandbox sandbox = Sandbox.up(dir, new SandboxOptions().brokers(1).combined())) {
            Endpoint standby = Endpoint.parse(sandbox.west().brokers().get(0).address(Node.CLIENTS));
            var request = MetadataRequest.Builder.allTopics().build();
            try (KafkaConnection client =
                    Clients.as("kgo", KafkaConnection.open(standby, Dialer.of(Map::of), Clients.LIMIT))) {
                sandbox.kill(Sandbox.EAST);

                Clients.soon()
                        .untilAsserted(() -> assertThat(
                                        ((MetadataResponse) client.exchange(request, Clients.LIMIT)).brokers())
                                .isEmpty());
            }
        }
    }
}
