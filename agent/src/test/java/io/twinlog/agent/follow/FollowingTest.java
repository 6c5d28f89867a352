package io.twinlog.agent.follow;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.producers.Route;
import java.net.InetAddress;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.message.FindCoordinatorRequestData;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.requests.FindCoordinatorRequest;
import org.apache.kafka.common.requests.FindCoordinatorRequest.CoordinatorType;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.apache.kafka.network.Request;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FollowingTest {
    @ParameterizedTest
    @CsvSource({
        "apache-kafka-java, TRANSACTION, false",
        "apache-kafka-java, GROUP, true",
        "librdkafka, TRANSACTION, true"
    })
    void afterAHandoverOnlyAClientThatSleepsAnywayIsSentAhead(String software, CoordinatorType type, boolean waits) {
        var body = new FindCoordinatorRequest.Builder(
                        new FindCoordinatorRequestData().setKeyType(type.id()).setKey("name"))
                .build();
        RequestContext context = new RequestContext(
                new RequestHeader(body.apiKey(), body.version(), "client", 0),
                "connection",
                InetAddress.getLoopbackAddress(),
                KafkaPrincipal.ANONYMOUS,
                new ListenerName("CLIENTS"),
                SecurityProtocol.PLAINTEXT,
                new ClientInformation(software, "4.4.0"),
                false);
        Request request =
                new Request(0, context, 0, MemoryPool.NONE, body.serialize().buffer(), null);

        assertThat(Following.waits(request, Kind.of(request), Route.PEER_OPENING))
                .isEqualTo(waits);
    }
}
