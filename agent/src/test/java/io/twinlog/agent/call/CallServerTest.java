package io.twinlog.agent.call;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.Call;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Reply;
import java.net.InetAddress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.apache.kafka.common.network.ClientInformation;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.RequestHeader;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.junit.jupiter.api.Test;

class CallServerTest {
    private final CallServer server = new CallServer("cluster", Runnable::run);
    private final List<CompletableFuture<Done>> begun = new ArrayList<>();

    record Look() implements Call<Done> {}

    @Test
    void aReaderHasThirtyTwoCallsUnderWayAtMostEvenIfTheyHaveTimedOut() {
        server.serveAsync(Look.class, Access.READ, (call, caller) -> {
            begun.add(new CompletableFuture<>());
            return begun.get(begun.size() - 1);
        });
        for (int call = 0; call < 40; call++) {
            look("monitor");
        }
        assertThat(begun).hasSize(32);

        look("another");
        assertThat(begun).hasSize(33);

        begun.get(0).complete(Done.DONE);
        look("monitor");
        look("monitor");
        assertThat(begun).hasSize(34);
    }

    private Reply look(String user) {
        RequestContext connection = new RequestContext(
                new RequestHeader(ApiKeys.DESCRIBE_CLUSTER, (short) 0, "client", 0),
                "connection",
                InetAddress.getLoopbackAddress(),
                new KafkaPrincipal(KafkaPrincipal.USER_TYPE, user),
                new ListenerName("DIRECT"),
                SecurityProtocol.PLAINTEXT,
                ClientInformation.EMPTY,
                false);
        return server.dispatch(Envelope.of(new Look(), Duration.ZERO, null), new Caller(user, connection))
                .join();
    }
}
