package io.twinlog.system.install;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static io.twinlog.lab.sandbox.Sandbox.WITNESS;
import static io.twinlog.system.install.SecuredPair.TOPIC;
import static io.twinlog.system.install.SecuredPair.change;
import static io.twinlog.system.install.SecuredPair.eventually;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import io.twinlog.client.Carrier;
import io.twinlog.client.Connections;
import io.twinlog.client.Dialer;
import io.twinlog.client.Endpoint;
import io.twinlog.core.Call;
import io.twinlog.core.call.Envelope;
import io.twinlog.core.call.Store;
import io.twinlog.lab.sandbox.Certificates;
import io.twinlog.lab.sandbox.Node;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.SandboxOptions;
import io.twinlog.lab.sandbox.Security;
import io.twinlog.lab.sandbox.User;
import io.twinlog.mirror.RawStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.AlterConfigOp;
import org.apache.kafka.clients.admin.ConfigEntry;
import org.apache.kafka.clients.admin.ListTopicsOptions;
import org.apache.kafka.clients.admin.NewTopic;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.errors.ClusterAuthorizationException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.TopicAuthorizationException;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.resource.ResourceType;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** The main job on a secured pair with the least privileges, and what each user cannot do. */
@Timeout(300)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class SecurityIT {
    private static final String QUARANTINE = "__twinlog_quarantine";
    private static final String ROTATED = "a-second-scram-secret";
    private static final String PLAIN_SECRET = "a-plain-secret";
    private static final String MISQUOTED = "a-misquoted-secret";
    private static final String PLAIN = "org.apache.kafka.common.security.plain.PlainLoginModule required";
    private static final List<String> LOOKING = List.of(
            "ListLinks",
            "ListCleaned",
            "DescribeMigration",
            "DescribeLink",
            "ListPermissions",
            "Status",
            "FollowFlip",
            "ReadHistory",
            "ReportRehearsal",
            "ListDeletedTopics",
            "ListQuarantine",
            "ReadQuarantine",
            "ListReads",
            "ReadNames",
            "ReadPeerLinks",
            "LocatePeer",
            "LocatePieces");
    private static final List<String> OPERATING = List.of(
            "CreateLink",
            "AlterLink",
            "DeleteLink",
            "ReopenListeners",
            "StartMigration",
            "OrderCutover",
            "AbortMigration",
            "ForgetMigration",
            "StartFlip",
            "ContinueAlone",
            "DisarmLink",
            "ArmLink",
            "StartRehearsal",
            "DiscardRehearsal",
            "AcceptDeletion",
            "RestoreTopic",
            "AcceptRestore",
            "PurgeQuarantine",
            "NoteReplay",
            "NoteReplayRun",
            "PreviewAlter",
            "NameClusters",
            "ReplaceStandby",
            "OpenCluster",
            "TimeRoundTrip",
            "MoveNames",
            "GiveUpMove",
            "SetFailoverPolicy");

    private static Sandbox sandbox;
    private static Security security;
    private static Traffic traffic;
    private static SecuredPair pair;

    @BeforeAll
    static void start(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir) throws Exception {
        SandboxOptions options = SandboxOptions.asynchronous()
                .secured()
                .withoutLink()
                .setting("listener.name.peer.connections.max.reauth.ms", "3000")
                .setting("listener.name.peer.sasl.enabled.mechanisms", "SCRAM-SHA-512,PLAIN")
                .setting(
                        "listener.name.peer.plain.sasl.jaas.config", PLAIN + " user_twinlog=\"" + PLAIN_SECRET + "\";");
        sandbox = Sandbox.up(dir, options);
        security = sandbox.security();
        traffic = new Traffic(sandbox);
        pair = new SecuredPair(sandbox);
    }

    @AfterAll
    static void stop() {
        sandbox.close();
    }

    @Test
    @Order(1)
    void noClientCreatesTwinlogsTopicsBeforeItDoes() throws Exception {
        try (Admin application =
                Admin.create(sandbox.clientSettings(sandbox.east().direct()))) {
            NewTopic forgetful = new NewTopic(QUARANTINE, 1, (short) 1).configs(Map.of("retention.ms", "1"));
            assertThatThrownBy(() ->
                            application.createTopics(List.of(forgetful)).all().get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
        sandbox.link();
        traffic.create(sandbox.east().direct(), TOPIC);
        pair.mirrors(EAST, "first");
        eventually(
                () -> assertThat(sandbox.twinlog(WEST, "check").path("problems").findValuesAsText("code"))
                        .containsExactly("asynchronous"));
    }

    @Test
    @Order(2)
    void eachUserGetsThroughWithItsOwnCallsAndNoOther() {
        assertThat(admitted(User.APPLICATION, null)).isEmpty();
        assertThat(admitted(User.MONITOR, null)).containsExactlyInAnyOrderElementsOf(LOOKING);
        assertThat(admitted(User.OPERATOR, null))
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(LOOKING.stream(), OPERATING.stream()).toList());
        assertThat(admitted(User.OPERATOR, "User:someone-else")).isEmpty();
        assertThat(admitted(User.TWINLOG, null))
                .contains("AskStandby", "TakePoint", "NoteMarks")
                .doesNotContain("CommitLink", "MirrorAccess", "StartFlip");
    }

    @Test
    @Order(2)
    void onlyTheOtherClusterOpensAStream() {
        String broker = sandbox.east().brokers().get(0).address(Node.DIRECT);
        for (User user : List.of(User.APPLICATION, User.TWINLOG)) {
            try (RawStream stream =
                    new RawStream(broker, Dialer.of(() -> sandbox.clientSettings(user, broker)), Uuid.randomUuid())) {
                stream.want(0, 0);
                if (user == User.TWINLOG) {
                    assertThat(stream.next(0, 1).get(0).errorCode()).isEqualTo(Errors.UNKNOWN_TOPIC_ID.code());
                } else {
                    assertThatThrownBy(() -> stream.next(0, 1)).isInstanceOf(ClusterAuthorizationException.class);
                }
            }
        }
    }

    @Test
    @Order(2)
    void aConsumersSessionCannotBecomeAStream() {
        String broker = sandbox.east().brokers().get(0).address(Node.DIRECT);
        try (RawStream stream = new RawStream(
                broker, Dialer.of(() -> sandbox.clientSettings(User.APPLICATION, broker)), Uuid.randomUuid())) {
            stream.beginAsConsumer();
            stream.want(0, 0);
            assertThatThrownBy(() -> stream.next(0, 1)).isInstanceOf(ClusterAuthorizationException.class);
        }
    }

    /** Every call that exists is sent with an empty body, which fails only after the check of its sender. */
    private static List<String> admitted(User user, String onBehalfOf) {
        Endpoint broker = Endpoint.parse(sandbox.west().brokers().get(0).address(Node.DIRECT));
        try (Connections connections =
                new Connections(Dialer.of(() -> sandbox.clientSettings(user, broker.toString())))) {
            return new ClassFileImporter()
                    .importPackages("io.twinlog").stream()
                            .filter(type -> type.isRecord() && type.isAssignableTo(Call.class))
                            .map(JavaClass::getSimpleName)
                            .distinct()
                            .filter(call -> !Carrier.send(
                                            connections,
                                            broker,
                                            new Envelope(call, new byte[0], 30_000, null, onBehalfOf))
                                    .error()
                                    .matches("User:" + user.login() + " may not do this.*|This node does not serve.*"))
                            .toList();
        }
    }

    @Test
    @Order(3)
    void onlyAClustersOwnNodesReachItsController() {
        Endpoint controller = Endpoint.parse(sandbox.west().controllers().get(0).address(Node.CONTROLLER));
        for (String key : List.of(WEST, EAST)) {
            Map<String, String> settings = pair.certificateLogin("", key);
            try (Connections connections = new Connections(Dialer.of(() -> settings))) {
                Envelope read = Envelope.of(new Store.ReadLinks(), Duration.ofSeconds(30), null);
                if (key.equals(WEST)) {
                    assertThat(Carrier.send(connections, controller, read).error())
                            .isNull();
                } else {
                    assertThatThrownBy(() -> Carrier.send(connections, controller, read))
                            .hasMessageFindingMatch("Could not authenticate|closed the connection");
                }
            }
        }
    }

    @Test
    @Order(4)
    void passwordsRotateWithoutARestartAndAMisquotedOneIsNotShown() throws Exception {
        try (Admin admin = security.superUser(sandbox.east())) {
            admin.alterUserScramCredentials(List.of(Security.credential("twinlog", ROTATED)))
                    .all()
                    .get();
        }
        // Open connections end when they next have to log in.
        pair.changeNodeSettings(WEST, security.login("peer.", "twinlog", "x\" " + MISQUOTED + " \""));
        eventually(() -> assertThat(sandbox.run(WEST, "status").stdout()).contains("sasl.jaas.config"));
        assertThat(sandbox.run(WEST, "status").stdout()).doesNotContain(MISQUOTED);

        pair.changeNodeSettings(WEST, security.login("peer.", "twinlog", ROTATED));
        pair.mirrors(EAST, "with a new password");

        pair.changeNodeSettings(
                EAST,
                Map.of(
                        "peer.sasl.mechanism",
                        "PLAIN",
                        "peer.sasl.jaas.config",
                        PLAIN + " username=\"twinlog\" password=\"" + PLAIN_SECRET + "\";"));
        try (Admin admin = security.superUser(sandbox.west())) {
            admin.alterUserScramCredentials(List.of(Security.credential("twinlog", "no-longer-used")))
                    .all()
                    .get();
        }
        sandbox.awaitPromotable(WEST);
        sandbox.twinlog(WEST, "switchover");
        pair.mirrors(WEST, "with PLAIN");
    }

    @Test
    @Order(5)
    void theWitnessAndItsClientsTakeNewCertificatesWithoutARestart() {
        Certificates certificates = security.certificates();
        Stream.of("witness2", "brokers2").parallel().forEach(certificates::generate);
        certificates.trust("brokers2", "brokers2");
        Map<String, String> renewed = new HashMap<>(certificates.presenting("", "witness2"));
        renewed.putAll(certificates.trusting("", "brokers2"));
        change(sandbox.dir().resolve("witness/witness.properties"), renewed);
        certificates.trust(WITNESS, "witness2");
        eventually(() -> assertThat(
                        sandbox.run(EAST, "check").json().path("problems").findValuesAsText("code"))
                .anyMatch(code -> code.contains("witness")));

        List.of(EAST, WEST)
                .forEach(side -> pair.changeNodeSettings(side, certificates.presenting("witness.", "brokers2")));
        eventually(() -> assertThat(
                        sandbox.run(EAST, "check").json().path("problems").findValuesAsText("code"))
                .noneMatch(code -> code.contains("witness")));
        sandbox.awaitPromotable(EAST);
    }

    @Test
    @Order(6)
    void lostRecordsAreOnlyForThoseWhoMayReadTheirTopic() throws Exception {
        sandbox.cut(EAST, WEST);
        sandbox.cut(WEST, EAST);
        pair.write(WEST, "lost");
        sandbox.isolate(WEST);
        Path monitor = security.settingsFile(User.MONITOR);
        assertThat(sandbox.runAs(monitor, EAST, "failover").stdout()).contains("User:monitor may not do this");
        sandbox.twinlog(EAST, "failover");
        sandbox.heal(WEST);
        sandbox.twinlog(WEST, "rejoin");

        assertThat(sandbox.runAs(monitor, WEST, "quarantine", "list").orThrow().stdout())
                .contains(TOPIC);
        assertThat(sandbox.runAs(monitor, WEST, "quarantine", "export").stdout())
                .contains("may not read these quarantined records");
        try (Admin admin = security.superUser(sandbox.west())) {
            admin.createAcls(List.of(User.MONITOR.allow(AclOperation.READ, ResourceType.TOPIC, TOPIC)))
                    .all()
                    .get();
        }
        eventually(() -> assertThat(sandbox.runAs(monitor, WEST, "quarantine", "export")
                        .orThrow()
                        .stdout())
                .contains("\"offset\":" + pair.written.size()));

        String[] replay = {
            "quarantine",
            "replay",
            "--all",
            "--producers-done",
            "--writer",
            sandbox.east().direct()
        };
        String[] asMonitor = Stream.concat(Stream.of(replay), Stream.of("--writer-command-config=" + monitor))
                .toArray(String[]::new);
        assertThat(sandbox.run(WEST, asMonitor).stdout()).contains("authorization failed");
        sandbox.twinlog(WEST, replay);
        pair.written.add("lost");
        pair.mirrors(EAST, "after the failover");
        assertThat(sandbox.twinlog(EAST, "verify").path("identical").asBoolean())
                .isTrue();
        for (String side : List.of(EAST, WEST)) {
            JsonNode history = sandbox.runAs(monitor, side, "history").orThrow().json();
            assertThat(history.findValuesAsText("ordered_by")).isNotEmpty().containsOnly("User:operator");
        }
    }

    @Test
    @Order(7)
    void aGrantOnEveryTopicDoesNotOpenTwinlogsOwn() throws Exception {
        String west = sandbox.west().direct();
        Set<String> own;
        try (Admin admin = security.superUser(sandbox.west())) {
            own = admin.listTopics(new ListTopicsOptions().listInternal(true))
                    .names()
                    .get();
            var expire = new AlterConfigOp(new ConfigEntry("cleanup.policy", "delete"), AlterConfigOp.OpType.SET);
            var change = Map.<ConfigResource, Collection<AlterConfigOp>>of(
                    new ConfigResource(ConfigResource.Type.TOPIC, QUARANTINE), List.of(expire));
            assertThatThrownBy(() -> admin.incrementalAlterConfigs(change).all().get())
                    .hasCauseInstanceOf(PolicyViolationException.class);
        }
        try (var producer = traffic.producer(west, Map.of("enable.idempotence", false))) {
            assertThat(own.stream().filter(topic -> topic.startsWith("__twinlog")))
                    .hasSize(4)
                    .allSatisfy(topic -> {
                        assertThatThrownBy(() -> traffic.firstPoll(west, topic))
                                .isInstanceOf(TopicAuthorizationException.class);
                        assertThatThrownBy(() -> producer.send(new ProducerRecord<>(topic, "key", "forged"))
                                        .get())
                                .hasCauseInstanceOf(TopicAuthorizationException.class);
                    });
        }
    }

    @Test
    @Order(8)
    void noPasswordIsInALogOrInAClustersData() throws IOException {
        sandbox.down();
        List<String> secrets = new ArrayList<>(security.secrets().values());
        secrets.addAll(List.of(ROTATED, PLAIN_SECRET, MISQUOTED));
        List<Path> files;
        try (Stream<Path> all = Files.walk(sandbox.dir())) {
            files = all.filter(file -> file.toString().matches(".*(\\.log|\\.checkpoint)"))
                    .toList();
        }
        assertThat(files).anyMatch(file -> file.toString().contains("__cluster_metadata"));
        for (Path file : files) {
            String text = Files.readString(file, StandardCharsets.ISO_8859_1);
            assertThat(secrets).as(file.toString()).noneMatch(text::contains);
        }
    }
}
