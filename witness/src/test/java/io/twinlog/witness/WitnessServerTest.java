package io.twinlog.witness;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.core.Futures;
import io.twinlog.core.Refusal;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.lease.LeaseCalls.Seat;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseCalls.TellWitness;
import io.twinlog.core.lease.WitnessLedger;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.store.Packet;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.KeyStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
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
            List<String> command = new ArrayList<>(List.of(
                    Path.of(System.getProperty("java.home"), "bin", "keytool").toString()));
            command.addAll(List.of("-genkeypair -alias key -keyalg EC -ext san=dns:localhost,ip:127.0.0.1".split(" ")));
            command.addAll(List.of("-dname", "cn=" + name, "-storepass", PASSWORD, "-keystore", keys.toString()));
            assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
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
    void answersADamagedRequestWithAnError() {
        byte[] whole = Packet.write(Envelope.of(SEAL, Duration.ofSeconds(1), null));
        WitnessLedger ledger = new WitnessLedger(UUID::randomUUID);

        for (int length = 0; length < whole.length; length++) {
            assertThat(WitnessServer.answer(ledger, Arrays.copyOf(whole, length))
                            .error())
                    .isNotBlank();
        }
        assertThat(WitnessServer.answer(ledger, whole).error()).isNull();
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
