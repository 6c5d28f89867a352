package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.ClusterNames;
import io.twinlog.core.call.Reply;
import java.net.InetAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import javax.security.auth.callback.Callback;
import javax.security.auth.callback.UnsupportedCallbackException;
import org.apache.kafka.common.config.provider.FileConfigProvider;
import org.apache.kafka.common.message.ApiVersionsResponseData.SupportedFeatureKey;
import org.apache.kafka.common.network.Selectable;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ApiVersionsRequest;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerLoginModule;
import org.apache.kafka.common.security.oauthbearer.OAuthBearerTokenCallback;
import org.apache.kafka.common.security.oauthbearer.internals.unsecured.OAuthBearerUnsecuredLoginCallbackHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionsTest {
    private static final Duration LIMIT = Duration.ofSeconds(10);
    private static final Dialer PLAIN = Dialer.of(Map::of);
    private static final ApiVersionsRequest REQUEST = new ApiVersionsRequest.Builder().build((short) 3);

    @Test
    void aBrokerOfAReleaseBeforeTheLastIsRefusedByName() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                KafkaConnection connection = KafkaConnection.open(broker.endpoint(), PLAIN, LIMIT)) {
            var spoken = new SupportedFeatureKey().setName("twinlog.version").setMaxVersion((short) 5);
            broker.greeting.supportedFeatures().add(spoken);
            assertThatThrownBy(() -> connection.greeted(LIMIT))
                    .hasMessageContainingAll(broker.endpoint().toString(), "0.5.1");

            spoken.setMaxVersion((short) 6);
            assertThat(connection.greeted(LIMIT)).isSameAs(connection);
        }
    }

    @Test
    void doesNotTrustAConnectionThatHasBeenSilentForLong() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                Connections connections = new Connections(PLAIN, Duration.ofMillis(200))) {
            ask(connections, broker);
            broker.forgetOpenConnections();
            Thread.sleep(300);

            ask(connections, broker);

            assertThat(broker.accepted).hasSize(2);
        }
    }

    @Test
    void givesAConnectionUpOnlyOnceNewerSettingsAreConfirmed() throws Exception {
        AtomicReference<String> name = new AtomicReference<>("first");
        try (FakeBroker broker = new FakeBroker();
                FakeBroker other = new FakeBroker();
                Connections connections = new Connections(Dialer.of(() -> Map.of("client.id", name.get())))) {
            ask(connections, broker);
            name.set("second");
            ask(connections, other);
            ask(connections, broker);
            assertThat(broker.accepted).hasSize(1);

            connections.dialer().credentials().confirm();
            ask(connections, broker);
            ask(connections, broker);

            assertThat(broker.accepted).hasSize(2);
        }
    }

    @Test
    void givesUpAConnectionOnceAProvidersNewSecretHasWorked(@TempDir Path dir) throws Exception {
        Path secret = Files.writeString(dir.resolve("secret"), "password=first");
        Dialer dialer = Dialer.of(() -> Map.of(
                "config.providers",
                "file",
                "config.providers.file.class",
                FileConfigProvider.class.getName(),
                "ssl.key.password",
                "${file:" + secret + ":password}"));
        try (FakeBroker broker = new FakeBroker();
                Connections connections = new Connections(dialer, Duration.ofMinutes(1))) {
            ask(connections, broker);
            dialer.channelBuilder().close();
            assertThat(dialer.credentials().areOnTrial()).isFalse();

            Files.writeString(secret, "password=second");
            dialer.channelBuilder().close();
            ask(connections, broker);
            assertThat(broker.accepted).hasSize(1);
            dialer.credentials().confirm();
            ask(connections, broker);

            assertThat(broker.accepted).hasSize(2);
        }
    }

    @Test
    void keepsAnIdleConnectionByPingsWhoseAnswersNobodySees() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                Connections connections = new Connections(PLAIN, Duration.ofSeconds(2))) {
            ask(connections, broker);
            while (broker.requests.get() < 8) {
                connections.pingIdle();
                Thread.sleep(10);
            }
            Thread.sleep(500);
            connections.pingIdle();
            Thread.sleep(500);
            connections.pingIdle();

            ask(connections, broker);

            assertThat(broker.accepted).hasSize(1);
        }
    }

    @Test
    void dropsAConnectionThatLeavesAPingUnanswered() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                Connections connections = new Connections(PLAIN, Duration.ofSeconds(5))) {
            ask(connections, broker);
            broker.forgetOpenConnections();
            Thread.sleep(1100);
            connections.pingIdle();
            Thread.sleep(1100);

            ask(connections, broker);

            assertThat(broker.accepted).hasSize(2);
        }
    }

    @Test
    void findsTheOneLiveBrokerAmongFortySevenSilentOnes() throws Exception {
        List<FakeBroker> brokers = new ArrayList<>();
        try (Connections connections = new Connections(PLAIN)) {
            while (brokers.size() < 47) {
                brokers.add(FakeBroker.silent());
            }
            brokers.add(new FakeBroker());
            ClusterClient client = new ClusterClient(
                    connections, List.of(brokers.get(0).endpoint().toString()), null);
            client.knowBrokers(brokers.stream().map(FakeBroker::endpoint).toList());

            Endpoint found = client.withBroker(LIMIT, broker -> broker);

            assertThat(found).isEqualTo(brokers.get(47).endpoint());
        } finally {
            for (FakeBroker broker : brokers) {
                broker.close();
            }
        }
    }

    @Test
    void leavesAnAddressThatLeadsToAnotherCluster() throws Exception {
        try (FakeBroker alias = new FakeBroker();
                FakeBroker peer = new FakeBroker();
                Connections connections = new Connections(PLAIN)) {
            alias.reply = new Reply(null, "another cluster", true, true);
            peer.reply = Reply.of(new ClusterNames.Named("east", Map.of()));
            ClusterClient client =
                    new ClusterClient(connections, List.of(alias.endpoint().toString()), "east");
            client.knowBrokers(List.of(peer.endpoint()));
            var call = new ClusterNames.ReadNames();

            assertThatThrownBy(() -> client.call(call, LIMIT)).isInstanceOf(Refusal.class);
            assertThat(client.call(call, LIMIT).clusterId()).isEqualTo("east");
        }
    }

    @Test
    void triesEveryAddressOfAName() throws Exception {
        List<InetAddress> addresses = List.of(InetAddress.getByName("127.0.0.2"), InetAddress.getLoopbackAddress());
        try (FakeBroker broker = new FakeBroker();
                KafkaConnection connection = KafkaConnection.open(
                        broker.endpoint(), addresses, PLAIN, LIMIT, Selectable.USE_DEFAULT_BUFFER_SIZE)) {
            connection.exchange(REQUEST, LIMIT);

            assertThat(broker.requests).hasValue(1);
        }
    }

    @Test
    void hearsTheBytesOfAnAnswerThatIsNotYetWhole() throws Exception {
        try (FakeBroker broker = new FakeBroker();
                KafkaConnection connection = KafkaConnection.open(broker.endpoint(), PLAIN, LIMIT)) {
            broker.pauseBetweenBytesMs = 60_000;
            long opened = connection.heardNanos();
            connection.send(REQUEST, LIMIT);

            assertThat(connection.hasAnswer(Duration.ofSeconds(1))).isFalse();
            assertThat(connection.heardNanos() - opened).isPositive();
        }
    }

    @Test
    void logsInOnceWhileTheOtherSideIsDown() throws Exception {
        Dialer dialer = Dialer.of(() -> Map.of(
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.login.callback.handler.class",
                CountingLogin.class.getName(),
                "sasl.jaas.config",
                OAuthBearerLoginModule.class.getName() + " required unsecuredLoginStringClaim_sub=\"link\";"));
        Endpoint down;
        try (FakeBroker broker = new FakeBroker()) {
            down = broker.endpoint();
        }

        for (int attempt = 0; attempt < 10; attempt++) {
            assertThatThrownBy(() -> KafkaConnection.open(down, dialer, LIMIT)).isInstanceOf(NoAnswer.class);
        }

        assertThat(CountingLogin.TOKENS).hasValue(1);
    }

    public static final class CountingLogin extends OAuthBearerUnsecuredLoginCallbackHandler {
        static final AtomicInteger TOKENS = new AtomicInteger();

        @Override
        public void handle(Callback[] callbacks) throws java.io.IOException, UnsupportedCallbackException {
            if (callbacks[0] instanceof OAuthBearerTokenCallback) {
                TOKENS.incrementAndGet();
            }
            super.handle(callbacks);
        }
    }

    private static AbstractResponse ask(Connections connections, FakeBroker broker) {
        return connections.with(broker.endpoint(), LIMIT, connection -> connection.exchange(REQUEST, LIMIT));
    }
}
