package io.twinlog.links;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.links.Side.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.client.SettingsFile;
import io.twinlog.core.readiness.SettingRule;
import io.twinlog.lab.sandbox.Certificates;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import io.twinlog.lab.sandbox.User;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.FeatureUpdate;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.admin.UpdateFeaturesOptions;
import org.apache.kafka.clients.consumer.KafkaConsumer;
import org.apache.kafka.clients.producer.KafkaProducer;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.acl.AclBinding;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.ExtendWith;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Gives the standby one kind of difference after another: either {@code check} fails and names it, or the applications cross. */
@Timeout(240)
@ExtendWith(InOrder.class)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class ReadinessIT {
    private static final String PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule required";

    private static Sandbox sandbox;
    private static Node standby;
    private static Map<String, String> alike;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        sandbox = Sandbox.up(
                dir,
                SandboxOptions.asynchronous()
                        .brokers(1)
                        .internalPartitions(1)
                        .secured()
                        .setting("delegation.token.secret.key", "the-same-on-both")
                        .setting("listener.name.clients.sasl.enabled.mechanisms", "SCRAM-SHA-512,PLAIN")
                        .setting(
                                "listener.name.clients.plain.sasl.jaas.config",
                                PLAIN + " user_ann=\"a\" user_ben=\"b\";"));
        standby = sandbox.west().brokers().get(0);
        alike = SettingsFile.read(Path.of(standby.dir(), "server.properties"));
        try (Admin east = root(EAST)) {
            east.createTopics(List.of(new NewTopic("orders", 1, (short) 1)))
                    .all()
                    .get();
        }
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @BeforeEach
    void awaitReady() {
        eventually(
                () -> assertThat(sandbox.twinlog(WEST, "check").path("problems").findValuesAsText("code"))
                        .containsExactly("asynchronous"));
    }

    @Test
    @Order(1)
    void aLowerFeatureLevel() throws Exception {
        try (Admin west = root(WEST)) {
            setLevel(west, 0, FeatureUpdate.UpgradeType.SAFE_DOWNGRADE);
            awaitFailure("feature-differs", "group.version");
            setLevel(west, 1, FeatureUpdate.UpgradeType.UPGRADE);
        }
    }

    @Test
    @Order(2)
    void aDelegationToken() throws Exception {
        try (Admin application =
                Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            byte[] token =
                    application.createDelegationToken().delegationToken().get().hmac();
            awaitFailure("delegation-tokens", "application");
            application.expireDelegationToken(token).expiryTimestamp().get();
        }
    }

    @Test
    @Order(3)
    void aStalePasswordOrAMissingGrantOfTheWritersLogin() throws Exception {
        AclBinding read = User.TWINLOG.allow(AclOperation.READ, ResourceType.TOPIC, "*");
        try (Admin west = root(WEST)) {
            west.deleteAcls(List.of(read.toFilter())).all().get();
            awaitFailure("no-way-back", "orders");
            west.createAcls(List.of(read)).all().get();

            setPeerPassword(west, "changed-behind-an-open-connection");
            awaitFailure("cannot-connect", "authenticate");
            setPeerPassword(west, sandbox.security().secrets().get("twinlog"));
        }
    }

    @Test
    @Order(4)
    void aCertificateThatIsAboutToExpire() throws IOException {
        Certificates certificates = sandbox.security().certificates();
        certificates.generate("brief", 10);
        Path witness = sandbox.dir().resolve("witness/witness.properties");
        Map<String, String> before = SettingsFile.read(witness);
        certificates.trust(Sandbox.WITNESS, Sandbox.WITNESS, "brief");
        write(witness, before, certificates.presenting("", "brief"));

        eventually(() -> assertThat(texts(sandbox.twinlog(WEST, "check"), "certificate-expires"))
                .contains("CN=brief"));
        write(witness, before, Map.of());
    }

    @Test
    @Order(5)
    void everyTighterLimitAndOtherLogins() throws Exception {
        Map<String, String> tighter = new TreeMap<>();
        try (Admin west = root(WEST)) {
            ConfigResource broker = new ConfigResource(ConfigResource.Type.BROKER, String.valueOf(standby.id()));
            for (ConfigEntry entry : west.describeConfigs(List.of(broker))
                    .all()
                    .get()
                    .get(broker)
                    .entries()) {
                SettingRule rule = SettingRule.of(entry.name()).orElse(SettingRule.EQUAL);
                int step = rule == SettingRule.AT_MOST ? 1 : rule == SettingRule.AT_LEAST ? -1 : 0;
                if (step != 0 && !entry.name().contains("oauth")) {
                    tighter.put(entry.name(), String.valueOf(Long.parseLong(entry.value()) + step));
                }
            }
        }
        List<String> limits = List.copyOf(tighter.keySet());
        // Kafka wants each default to lie within its limits.
        for (String kind : List.of("consumer", "share", "streams")) {
            tighter.put("group." + kind + ".session.timeout.ms", "50000");
            tighter.put("group." + kind + ".heartbeat.interval.ms", "6000");
        }
        tighter.put("group.streams.task.offset.interval.ms", "60000");
        tighter.putAll(Map.of(
                "auto.create.topics.enable", "false",
                "group.consumer.assignors", "uniform",
                "allow.everyone.if.no.acl.found", "true",
                "listener.name.clients.sasl.enabled.mechanisms", "PLAIN",
                "listener.name.clients.plain.sasl.jaas.config", PLAIN + " user_ann=\"a\";",
                "listener.name.clients.ssl.enabled.protocols", "TLSv1.3",
                "listener.name.clients.ssl.client.auth", "required"));
        restartStandby(tighter);

        awaitFailure("listener-differs", "lacks SCRAM-SHA-512", "lacks ben", "lacks TLSv1.2", "ssl.client.auth");
        JsonNode check = sandbox.run(WEST, "check").json();
        assertThat(limits).hasSizeGreaterThan(20);
        assertThat(texts(check, "setting-differs") + texts(check, "listener-differs"))
                .contains(limits)
                .contains("auto.create.topics.enable", "lacks range", "allow.everyone.if.no.acl.found");
        restartStandby(Map.of());
    }

    /** The bootstrap address still works, as a load balancer's would. */
    @Test
    @Order(6)
    void anAdvertisedAddressThatTheWriterCannotUse() throws IOException {
        String wrong = sandbox.east().brokers().get(0).address(Node.PEER);
        restartStandby(Map.of(
                "advertised.listeners", alike.get("advertised.listeners").replace(standby.address(Node.RELAY), wrong)));

        awaitFailure("cannot-connect", wrong);
        restartStandby(Map.of(
                "transaction.max.timeout.ms", "1800000",
                "group.min.session.timeout.ms", "1000",
                "num.partitions", "3",
                "listener.name.clients.plain.sasl.jaas.config",
                        PLAIN + " user_ann=\"a\" user_ben=\"b\" user_cy=\"c\";"));
    }

    @Test
    @Order(7)
    void applicationsCrossToAStandbyThatIsOnlyMoreGenerous() throws Exception {
        Map<String, Object> writing = sandbox.clientSettings(sandbox.clients());
        writing.putAll(Map.of("transactional.id", "orders", "transaction.timeout.ms", 900_000));
        Map<String, Object> reading = sandbox.clientSettings(sandbox.clients());
        reading.putAll(Map.of("group.id", "billing", "group.protocol", "consumer", "auto.offset.reset", "earliest"));
        List<String> read = new ArrayList<>();
        try (var producer = new KafkaProducer<>(writing, new StringSerializer(), new StringSerializer());
                var consumer = new KafkaConsumer<>(reading, new StringDeserializer(), new StringDeserializer())) {
            producer.initTransactions();
            consumer.subscribe(List.of("orders"));
            for (String value : List.of("before", "after")) {
                if (value.equals("after")) {
                    sandbox.twinlog(WEST, "switchover");
                }
                producer.beginTransaction();
                producer.send(new ProducerRecord<>("orders", value));
                producer.commitTransaction();
                while (!read.contains(value)) {
                    consumer.poll(Duration.ofMillis(100)).forEach(record -> read.add(record.value()));
                }
                consumer.commitSync();
            }
        }
        assertThat(read).containsExactly("before", "after");
    }

    private static void awaitFailure(String code, String... words) {
        eventually(() -> {
            var check = sandbox.run(WEST, "check");
            assertThat(texts(check.json(), code)).as(check.stdout()).contains(words);
            assertThat(check.exitCode()).isOne();
        });
    }

    private static String texts(JsonNode check, String code) {
        return check.path("problems").findParents("code").stream()
                .filter(problem -> problem.path("code").asText().equals(code))
                .map(problem -> problem.path("text").asText())
                .toList()
                .toString();
    }

    private static Admin root(String cluster) {
        return sandbox.security().superUser(sandbox.cluster(cluster));
    }

    private static void setLevel(Admin admin, int level, FeatureUpdate.UpgradeType type) throws Exception {
        admin.updateFeatures(
                        Map.of("group.version", new FeatureUpdate((short) level, type)), new UpdateFeaturesOptions())
                .all()
                .get();
    }

    private static void setPeerPassword(Admin admin, String password) throws Exception {
        admin.alterUserScramCredentials(List.of(Security.credential("twinlog", password)))
                .all()
                .get();
    }

    private static void restartStandby(Map<String, String> differences) throws IOException {
        sandbox.stop(standby.name());
        write(Path.of(standby.dir(), "server.properties"), alike, differences);
        sandbox.start(standby.name());
    }

    private static void write(Path file, Map<String, String> base, Map<String, String> changes) throws IOException {
        Map<String, String> all = new HashMap<>(base);
        all.putAll(changes);
        Properties settings = new Properties();
        settings.putAll(all);
        Path draft = Path.of(file + ".new");
        try (Writer out = Files.newBufferedWriter(draft)) {
            settings.store(out, null);
        }
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
}
