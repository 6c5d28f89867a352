package io.twinlog.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Futures;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLSocket;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class WitnessServerTest {
    private static final InetSocketAddress LOOPBACK = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    private static final String PASSWORD = "changeit";
    private static final TellWitness SEAL =
            new TellWitness(new Seat(new UUID(1, 1), 0), "west", new Ticket(4, 0), false, null);

    @TempDir
    static Path dir;

    @BeforeAll
    static void makeCertificates() throws Exception {
        for (String name : List.of("witness", "broker", "other")) {
            Path keys = dir.resolve(name + ".p12");
            keytool(name, "-genkeypair -alias key -keyalg EC -ext san=dns:localhost,ip:127.0.0.1 -dname cn=" + name);
            KeyStore trust = KeyStore.getInstance("PKCS12");
            trust.load(null, null);
            trust.setCertificateEntry(
                    name,
                    KeyStore.getInstance(keys.toFile(), PASSWORD.toCharArray()).getCertificate("key"));
            try (OutputStream out = Files.newOutputStream(dir.resolve("trust-" + name + ".p12"))) {
                trust.store(out, PASSWORD.toCharArray());
            }
        }
    }

    @Test
    void answersOverPlainHttpOnLoopbackAndForgetsAtARestart() {
        WitnessClient client = new WitnessClient(Map::of);
        try (WitnessServer first = WitnessServer.start(LOOPBACK, Map::of);
                WitnessServer second = WitnessServer.start(LOOPBACK, Map::of)) {
            Standing standing = seal(client, first);

            assertThat(standing.floor()).isEqualTo(SEAL.floor());
            assertThat(seal(client, first).boot()).isEqualTo(standing.boot());
            assertThat(seal(client, second).boot()).isNotEqualTo(standing.boot());
            assertThatThrownBy(() -> WitnessServer.start(first.address(), Map::of))
                    .hasMessageContaining("cannot listen");
        }
    }

    @Test
    void answersWhileEveryBrokerOfTwoLargeClustersHoldsConnections() throws IOException {
        List<Socket> idle = new ArrayList<>();
        try (WitnessServer server = WitnessServer.start(LOOPBACK, Map::of)) {
            while (idle.size() < 400) {
                idle.add(new Socket(LOOPBACK.getAddress(), server.address().getPort()));
            }

            var answer =
                    new WitnessClient(Map::of).call(new Address.Witness(server.url()), SEAL, Duration.ofSeconds(10));

            assertThat(Futures.await(answer).floor()).isEqualTo(SEAL.floor());
        } finally {
            for (Socket socket : idle) {
                socket.close();
            }
        }
    }

    @Test
    void aWitnessThatIsBehindIsSentOneConnectionAtATime() throws IOException {
        try (ServerSocket behind = new ServerSocket(0, 50, LOOPBACK.getAddress())) {
            WitnessClient client = new WitnessClient(Map::of);
            Address.Witness address = new Address.Witness("http://127.0.0.1:" + behind.getLocalPort());
            for (int renewal = 0; renewal < 6; renewal++) {
                assertThatThrownBy(() -> Futures.await(client.call(address, SEAL, Duration.ofMillis(100))))
                        .isInstanceOf(NoAnswer.class)
                        .hasMessageContaining("timed out");
            }

            behind.accept().close();
            behind.setSoTimeout(200);
            assertThatThrownBy(behind::accept).isInstanceOf(SocketTimeoutException.class);
        }
    }

    @Test
    void answersManyCallsThatAreMadeAtOnce() {
        try (WitnessServer server = WitnessServer.start(LOOPBACK, Map::of)) {
            WitnessClient client = new WitnessClient(Map::of);
            var answers = IntStream.range(0, 200)
                    .mapToObj(call -> client.call(new Address.Witness(server.url()), SEAL, Duration.ofSeconds(30)))
                    .toList();

            assertThat(Futures.await(Futures.all(answers))).hasSize(200);
        }
    }

    @Test
    void refusesToStartWithoutMutualTlsBeyondLoopback() {
        assertThatThrownBy(() -> WitnessServer.start(new InetSocketAddress(0), Map::of))
                .isInstanceOf(Refusal.class)
                .hasMessageContaining("mutual TLS");
        assertThatThrownBy(() -> WitnessServer.start(LOOPBACK, () -> Map.of("ssl.keystore.location", "any")))
                .hasMessageContaining("set both");
    }

    @Test
    void servesOnlyClientsThatItTrusts() {
        try (WitnessServer server = WitnessServer.start(LOOPBACK, () -> tls("witness", "broker"))) {
            assertThat(seal(new WitnessClient(() -> tls("broker", "witness")), server)
                            .floor())
                    .isEqualTo(SEAL.floor());
            assertThatThrownBy(() -> seal(new WitnessClient(() -> tls("other", "witness")), server))
                    .isInstanceOf(NoAnswer.class);
            assertThatThrownBy(() -> seal(new WitnessClient(() -> tls("broker", "other")), server))
                    .isInstanceOf(NoAnswer.class);
        }
    }

    @Test
    void admitsOnlyTheNamedAmongThoseThatAnAuthoritySigned() throws Exception {
        keytool("authority", "-genkeypair -alias key -keyalg EC -dname cn=company -ext bc:c");
        keytool("authority", "-exportcert -rfc -alias key -file authority.pem");
        keytool("trust-authority", "-importcert -noprompt -alias authority -file authority.pem");
        for (String name : List.of("kafka-1", "printer")) {
            keytool(name, "-genkeypair -alias key -keyalg EC -dname cn=" + name);
            keytool(name, "-certreq -alias key -file request");
            keytool("authority", "-gencert -rfc -alias key -infile request -outfile signed.pem");
            Files.write(
                    dir.resolve("signed.pem"),
                    Files.readAllBytes(dir.resolve("authority.pem")),
                    StandardOpenOption.APPEND);
            keytool(name, "-importcert -noprompt -alias key -file signed.pem");
        }
        Map<String, String> settings = new HashMap<>(tls("witness", "authority"));
        assertThatThrownBy(() -> WitnessServer.start(LOOPBACK, () -> settings))
                .hasMessageContainingAll("CN=company", "client.subjects");

        settings.put("client.subjects", "CN=kafka-[0-9]+");
        try (WitnessServer server = WitnessServer.start(LOOPBACK, () -> settings)) {
            assertThatThrownBy(() -> seal(new WitnessClient(() -> tls("printer", "witness")), server))
                    .isInstanceOf(Refusal.class)
                    .hasMessageContaining("does not admit CN=printer");
            assertThat(seal(new WitnessClient(() -> tls("kafka-1", "witness")), server)
                            .floor())
                    .isEqualTo(SEAL.floor());
        }
    }

    @Test
    void takesUpReplacedCertificatesAndKeepsWhatItKnows() throws IOException {
        Path trusted = Files.copy(dir.resolve("trust-broker.p12"), dir.resolve("trust-rotating.p12"));
        Path identity = Files.copy(dir.resolve("broker.p12"), dir.resolve("rotating.p12"));
        WitnessClient client = new WitnessClient(() -> tls("rotating", "witness"));
        try (WitnessServer server = WitnessServer.start(LOOPBACK, () -> tls("witness", "rotating"))) {
            UUID boot = seal(client, server).boot();

            Files.writeString(trusted, "half-written");
            server.reload();
            assertThat(seal(client, server).boot()).isEqualTo(boot);

            Files.copy(dir.resolve("trust-other.p12"), trusted, StandardCopyOption.REPLACE_EXISTING);
            server.reload();
            assertThatThrownBy(() -> seal(client, server)).isInstanceOf(NoAnswer.class);

            Files.copy(dir.resolve("other.p12"), identity, StandardCopyOption.REPLACE_EXISTING);
            client.reload();
            assertThat(seal(client, server).boot()).isEqualTo(boot);
        }
    }

    @Test
    void aSilentConnectionDoesNotHoldUpARotation() throws IOException {
        Path trusted = Files.copy(dir.resolve("trust-broker.p12"), dir.resolve("trust-silent.p12"));
        SSLContext client = TlsWatcher.load(tls("broker", "witness"), null).context();
        try (WitnessServer server = WitnessServer.start(LOOPBACK, () -> tls("witness", "silent"));
                var silent = (SSLSocket) client.getSocketFactory()
                        .createSocket(LOOPBACK.getAddress(), server.address().getPort())) {
            silent.getOutputStream()
                    .write("GET /health HTTP/1.1\r\nHost: witness\r\n\r\n".getBytes(StandardCharsets.US_ASCII));
            assertThat(silent.getInputStream().read()).isPositive();
            Files.copy(dir.resolve("trust-other.p12"), trusted, StandardCopyOption.REPLACE_EXISTING);

            long began = System.nanoTime();
            server.reload();

            assertThat(Duration.ofNanos(System.nanoTime() - began))
                    .as("less than a lease")
                    .isLessThan(Duration.ofSeconds(4));
        }
    }

    @Test
    void answersADamagedRequestWithAnError() {
        byte[] whole = Packet.write(Envelope.of(SEAL, Duration.ofSeconds(1), null));
        WitnessLedger ledger = new WitnessLedger(UUID::randomUUID, System::nanoTime);

        WitnessMetrics metrics = new WitnessMetrics(System::nanoTime);

        for (int length = 0; length < whole.length; length++) {
            assertThat(WitnessServer.answer(ledger, metrics, Arrays.copyOf(whole, length))
                            .error())
                    .isNotBlank();
        }
        assertThat(WitnessServer.answer(ledger, metrics, whole).error()).isNull();
    }

    private static void keytool(String store, String arguments) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
        command.addAll(List.of(arguments.split(" ")));
        command.addAll(List.of("-storepass", PASSWORD, "-keystore", store + ".p12"));
        assertThat(new ProcessBuilder(command).directory(dir.toFile()).start().waitFor())
                .isZero();
    }

    private static Standing seal(WitnessClient client, WitnessServer server) {
        return Futures.await(client.call(new Address.Witness(server.url()), SEAL, Duration.ofSeconds(30)));
    }

    private static Map<String, String> tls(String identity, String trusted) {
        return Map.of(
                "ssl.keystore.location",
                dir.resolve(identity + ".p12").toString(),
                "ssl.keystore.password",
                PASSWORD,
                "ssl.truststore.location",
                dir.resolve("trust-" + trusted + ".p12").toString(),
                "ssl.truststore.password",
                PASSWORD);
    }
}
