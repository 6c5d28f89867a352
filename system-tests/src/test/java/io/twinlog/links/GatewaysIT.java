package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.Endpoint;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.store.Json;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.User;
import io.twinlog.witness.WitnessProbe;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.NewTopic;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** A link whose brokers reach each other through a NAT, and log in with OAuth tokens that last 15 s. */
@Timeout(180)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class GatewaysIT {
    private static final String OAUTH = "org.apache.kafka.common.security.oauthbearer.OAuthBearer";
    private static final String ALLOWED = "-Dorg.apache.kafka.sasl.oauthbearer.allowed.urls=";
    private static final Map<String, Gateway> GATEWAYS = new HashMap<>();

    private static TokenIssuer issuer;
    private static Sandbox sandbox;

    @BeforeAll
    static void link(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        issuer = new TokenIssuer();
        String own = "listener.name.peer.oauthbearer.";
        SandboxOptions options = new SandboxOptions()
                .brokers(1)
                .internalPartitions(1)
                .secured()
                .withoutLink()
                .jvmOption(ALLOWED + issuer.url())
                .setting("listener.name.peer.sasl.enabled.mechanisms", "OAUTHBEARER")
                .setting("listener.name.peer.connections.max.reauth.ms", "3600000")
                .setting(own + "sasl.jaas.config", OAUTH + "LoginModule required;")
                .setting(own + "sasl.server.callback.handler.class", OAUTH + "ValidatorCallbackHandler")
                .setting("sasl.oauthbearer.jwks.endpoint.url", issuer.url())
                .setting("sasl.oauthbearer.expected.issuer", TokenIssuer.NAME)
                .setting("sasl.oauthbearer.expected.audience", TokenIssuer.NAME);
        login(User.TWINLOG).forEach((name, value) -> options.agentSetting("peer." + name, value));
        sandbox = Sandbox.up(dir, options);
        for (String cluster : List.of(EAST, WEST)) {
            putBehindGateway(cluster);
        }
        sandbox.twinlog(
                EAST,
                "link",
                "create",
                "--writer=" + GATEWAYS.get(EAST).address(),
                "--standby=" + GATEWAYS.get(WEST).address(),
                "--witness=" + sandbox.east().witnessUrl(),
                "--standby-witness=" + sandbox.west().witnessUrl(),
                "--exclude-principals=%s|%s".formatted(User.OPERATOR.login(), User.MONITOR.login()));
        sandbox.awaitPromotable(WEST);
    }

    private static Map<String, String> login(User user) {
        return Map.of(
                "sasl.mechanism",
                "OAUTHBEARER",
                "sasl.oauthbearer.token.endpoint.url",
                issuer.url(),
                "sasl.login.callback.handler.class",
                OAUTH + "LoginCallbackHandler",
                "sasl.login.refresh.min.period.seconds",
                "0",
                "sasl.login.refresh.buffer.seconds",
                "0",
                "sasl.jaas.config",
                OAUTH + "LoginModule required clientId=\"" + user.login() + "\" clientSecret=\"any\";");
    }

    private static void putBehindGateway(String cluster) throws IOException {
        Node broker = sandbox.cluster(cluster).brokers().get(0);
        Gateway gateway = new Gateway(Endpoint.parse(broker.address(Node.RELAY)));
        GATEWAYS.put(cluster, gateway);
        Path file = Path.of(broker.dir(), "server.properties");
        Map<String, String> settings = SettingsFile.read(file);
        String advertised = settings.get("advertised.listeners").replace(broker.address(Node.RELAY), gateway.address());
        Settings.restart(sandbox, broker, settings, Map.of("advertised.listeners", advertised));
    }

    @AfterAll
    static void stop() throws IOException {
        sandbox.close();
        issuer.close();
        for (Gateway gateway : GATEWAYS.values()) {
            gateway.close();
        }
    }

    @Test
    @Order(1)
    void aSwitchoverAfterALongRestMeetsNoForgottenConnection() throws Exception {
        try (Side east = new Side(sandbox, EAST);
                Side west = new Side(sandbox, WEST)) {
            east.admin
                    .createTopics(List.of(new NewTopic("orders", 1, (short) 1)))
                    .all()
                    .get();
            east.write("orders", 0, 1);
            // Flips open the connections that then rest.
            for (String standby : List.of(WEST, EAST)) {
                sandbox.twinlog(standby, "switchover");
                sandbox.awaitPromotable(Sandbox.other(standby));
            }
            int before = issuer.issued.get();
            Thread.sleep(Gateway.IDLE_LIMIT.plusSeconds(5).toMillis());
            east.write("orders", 0, 1);

            // A call on a forgotten connection waits 15 s.
            sandbox.twinlog(WEST, "switchover", "--timeout=10s");

            assertThat(west.end("orders", 0).offset()).isEqualTo(2);
            assertThat(issuer.issued.get() - before)
                    .as("tokens renewed meanwhile")
                    .isBetween(2, 20);
        }
    }

    @Test
    @Order(2)
    void aCommandLogsInWithATokenPastSilentBootstrapAddresses() throws Exception {
        Path config = sandbox.dir().resolve("oauth.properties");
        Settings.write(config, SettingsFile.read(sandbox.security().settingsFile(User.MONITOR)), login(User.MONITOR));
        try (ServerSocket silent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
                ServerSocket alsoSilent = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String addresses = "127.0.0.1:%d,127.0.0.1:%d,%s"
                    .formatted(
                            silent.getLocalPort(),
                            alsoSilent.getLocalPort(),
                            GATEWAYS.get(WEST).address());

            Process status = twinlog(
                    ALLOWED + issuer.url(), "status", "--bootstrap-server=" + addresses, "--command-config=" + config);

            assertThat(answer(status).path("role").asText()).isEqualTo("writer");
        }
    }

    /** The JVM's table of hosts is a pipe that nobody writes, so any look-up waits for ever. */
    @Test
    @Order(3)
    void theWitnessAnswersWhileNoNameCanBeLookedUp() throws Exception {
        Path hosts = sandbox.dir().resolve("hosts");
        assertThat(new ProcessBuilder("mkfifo", hosts.toString()).start().waitFor())
                .isZero();
        Map<String, String> caller = new HashMap<>();
        SettingsFile.read(Path.of(sandbox.east().brokers().get(0).dir(), "twinlog.properties"))
                .forEach((name, value) -> {
                    if (name.startsWith("witness.")) {
                        caller.put(name.substring("witness.".length()), value);
                    }
                });
        Process witness = twinlog(
                "-Djdk.net.hosts.file=" + hosts,
                "witness",
                "--listen=127.0.0.1:" + Settings.freePort(),
                "--config=" + sandbox.dir().resolve("witness/witness.properties"));
        try {
            String url = answer(witness).path("url").asText();

            assertThat(WitnessProbe.call(caller, url, Duration.ofSeconds(20))).isNotEmpty();
        } finally {
            witness.destroyForcibly();
        }
    }

    @Test
    @Order(4)
    void aStandbyKeepsItsTokenWhileTheWriterIsDown() throws Exception {
        issuer.lifetimeSeconds = 3600;
        sandbox.kill(WEST);
        int known = issuer.issued.get();
        eventually(() -> assertThat(issuer.issued.get()).isGreaterThan(known));
        int before = issuer.issued.get();

        Thread.sleep(10_000);

        assertThat(issuer.issued.get() - before).isLessThanOrEqualTo(1);
    }

    /** The release's own program, since it must bring the libraries. */
    private static Process twinlog(String jvmOption, String... arguments) throws IOException {
        List<String> command = new ArrayList<>(List.of(arguments));
        command.add(0, System.getProperty("twinlog.root") + "/dist/target/twinlog/bin/twinlog");
        command.add("--json");
        ProcessBuilder builder = new ProcessBuilder(command)
                .redirectError(sandbox.dir().resolve(arguments[0] + ".log").toFile());
        builder.environment().put("TWINLOG_OPTS", jvmOption);
        return builder.start();
    }

    private static JsonNode answer(Process command) throws IOException {
        return Json.read(command.inputReader(StandardCharsets.UTF_8).readLine(), JsonNode.class);
    }
}
