package io.twinlog.migration;

import io.twinlog.lab.sandbox.Installation;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.Security;
import io.twinlog.lab.sandbox.relay.RelayControl;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/**
 * Stock Kafka without the agent, at a sandbox's east site. Its brokers are super users, and everyone else is anonymous
 * unless the sandbox is secured. Its processes end with the sandbox.
 */
final class OldCluster {
    private static final String PLAIN =
            "org.apache.kafka.common.security.plain.PlainLoginModule required username=\"admin\" password=\"admin\"";
    private static final String HOST = "127.0.0.1:";

    /** A sandbox claims 200 ports, and uses the first few. */
    private static final int FIRST_PORT = 150;

    private static final int CONTROLLER = 9;

    final Stock admin;
    private final Sandbox sandbox;
    private final Release release;
    private final int brokers;
    private final Map<String, String> extra;
    private final int basePort;
    private final String clusterId = Uuid.randomUuid().toString();

    enum Release {
        ZOOKEEPER_2_8("system-tests/kafka-2.8/target/libs"),
        ZOOKEEPER_3_9("system-tests/kafka-3.9/target/libs"),
        KRAFT_3_9("system-tests/kafka-3.9/target/libs"),
        KRAFT_4_4("dist/target/twinlog/kafka");

        private final String libs;

        Release(String libs) {
            this.libs = libs;
        }

        boolean hasZooKeeper() {
            return this == ZOOKEEPER_2_8 || this == ZOOKEEPER_3_9;
        }

        /** The settings of a cluster that is open to all for as long as it has no ACLs. */
        Map<String, String> authorizer() {
            return Map.of(
                    "authorizer.class.name",
                    hasZooKeeper()
                            ? "kafka.security.authorizer.AclAuthorizer"
                            : "org.apache.kafka.metadata.authorizer.StandardAuthorizer",
                    "allow.everyone.if.no.acl.found",
                    "true");
        }
    }

    private enum Port {
        INTERNAL,
        NEAR,
        FAR,
        RELAY
    }

    OldCluster(Sandbox sandbox, Release release, int brokers, Map<String, String> settings) {
        this.sandbox = sandbox;
        this.release = release;
        this.brokers = brokers;
        extra = settings;
        int relayPort = sandbox.json().path("relay_port").asInt();
        basePort = relayPort + FIRST_PORT;
        startController();
        for (int id = 1; id <= brokers; id++) {
            new RelayControl(relayPort)
                    .route(port(id, Port.RELAY), Sandbox.WEST, Sandbox.EAST, name(id), port(id, Port.FAR));
            launch(id);
        }
        admin = new Stock(Map.of(
                "bootstrap.servers",
                addresses(Port.INTERNAL),
                "security.protocol",
                "SASL_PLAINTEXT",
                "sasl.mechanism",
                "PLAIN",
                "sasl.jaas.config",
                PLAIN + ";"));
        awaitBrokers(brokers);
    }

    /** TLS and SCRAM for the destination's brokers, and nothing for anyone without an ACL. */
    static Map<String, String> secured(Release release, Security security) {
        Map<String, String> settings = new TreeMap<>(release.authorizer());
        settings.remove("allow.everyone.if.no.acl.found");
        settings.putAll(security.certificates().presenting("", Sandbox.EAST));
        settings.put("listener.security.protocol.map", protocols("SASL_SSL"));
        settings.put("listener.name.far.sasl.enabled.mechanisms", "SCRAM-SHA-512");
        settings.put(
                "listener.name.far.scram-sha-512.sasl.jaas.config",
                "org.apache.kafka.common.security.scram.ScramLoginModule required;");
        return settings;
    }

    private static String protocols(String far) {
        return "CONTROLLER:SASL_PLAINTEXT,INTERNAL:SASL_PLAINTEXT,NEAR:PLAINTEXT,FAR:" + far;
    }

    /** For applications. */
    String near() {
        return addresses(Port.NEAR);
    }

    /** As west reaches it, through the relay. */
    String far() {
        return addresses(Port.RELAY);
    }

    Stock application() {
        return new Stock(Map.of("bootstrap.servers", near()));
    }

    Path logDir(int id) {
        return sandbox.dir().resolve(name(id)).resolve("data");
    }

    void kill(int id) {
        sandbox.kill(name(id));
    }

    void awaitBrokers(int count) {
        Stock.eventually()
                .until(() -> admin.ask(it -> it.describeCluster().nodes()).size() == count);
    }

    /** The controller must have given up on its last run. */
    void launch(int id) {
        String replicas = String.valueOf(brokers);
        Map<String, String> settings = common(id);
        settings.put("listeners", listeners(id, Port.FAR));
        settings.put("advertised.listeners", listeners(id, Port.RELAY));
        settings.put("inter.broker.listener.name", "INTERNAL");
        settings.put("group.initial.rebalance.delay.ms", "0");
        settings.put("log.cleaner.dedupe.buffer.size", "16777216");
        settings.put("log.cleaner.backoff.ms", "200");
        settings.put("log.index.size.max.bytes", "262144");
        settings.put("offsets.topic.num.partitions", "5");
        settings.put("offsets.topic.replication.factor", replicas);
        settings.put("transaction.state.log.num.partitions", "5");
        settings.put("transaction.state.log.replication.factor", replicas);
        settings.put("transaction.state.log.min.isr", "1");
        run(id, "broker", settings);
    }

    private void startController() {
        if (release.hasZooKeeper()) {
            sandbox.addProgram(
                    Sandbox.EAST,
                    "zookeeper",
                    java("org.apache.zookeeper.server.quorum.QuorumPeerMain"),
                    Map.of(
                            "dataDir", logDir(CONTROLLER).toString(),
                            "clientPortAddress", "127.0.0.1",
                            "clientPort", String.valueOf(basePort),
                            "tickTime", "1000",
                            "admin.enableServer", "false"));
        } else {
            Map<String, String> settings = common(CONTROLLER);
            settings.put("listeners", "CONTROLLER://" + HOST + basePort);
            run(CONTROLLER, "controller", settings);
        }
    }

    private Map<String, String> common(int id) {
        Map<String, String> settings = new TreeMap<>();
        settings.put("log.dirs", logDir(id).toString());
        settings.put("listener.security.protocol.map", protocols("PLAINTEXT"));
        settings.put("super.users", "User:admin");
        for (String name :
                List.of("enabled.mechanisms", "mechanism.inter.broker.protocol", "mechanism.controller.protocol")) {
            settings.put("sasl." + name, "PLAIN");
        }
        for (String listener : List.of("internal", "controller")) {
            settings.put("listener.name." + listener + ".plain.sasl.jaas.config", PLAIN + " user_admin=\"admin\";");
        }
        settings.putAll(
                release.hasZooKeeper()
                        ? Map.of(
                                "broker.id",
                                String.valueOf(id),
                                "zookeeper.connect",
                                HOST + basePort,
                                "zookeeper.session.timeout.ms",
                                "9000",
                                "zookeeper.connection.timeout.ms",
                                "120000")
                        : Map.of(
                                "node.id",
                                String.valueOf(id),
                                "broker.heartbeat.interval.ms",
                                "500",
                                "controller.listener.names",
                                "CONTROLLER",
                                "controller.quorum.voters",
                                CONTROLLER + "@" + HOST + basePort));
        return settings;
    }

    private void run(int id, String role, Map<String, String> settings) {
        settings.putAll(extra);
        if (!release.hasZooKeeper()) {
            settings.put("process.roles", role);
            if (!Files.exists(logDir(id))) {
                format(id, settings);
            }
        }
        sandbox.addProgram(Sandbox.EAST, "old-" + id, java("kafka.Kafka"), settings);
    }

    /** Only the controller needs Kafka's tool, which costs a JVM. */
    private void format(int id, Map<String, String> settings) {
        if (id != CONTROLLER) {
            append(
                    logDir(id).resolve("meta.properties"),
                    Map.of("version", "1", "cluster.id", clusterId, "node.id", String.valueOf(id)));
            return;
        }
        Path file = logDir(id).resolveSibling("format.properties");
        append(file, settings);
        List<String> command = new ArrayList<>(List.of(Installation.java()));
        command.addAll(java("kafka.tools.StorageTool"));
        command.addAll(List.of("format", "--cluster-id=" + clusterId, "--config=" + file));
        try {
            Process tool = new ProcessBuilder(command).redirectErrorStream(true).start();
            String output = new String(tool.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
            org.assertj.core.api.Assertions.assertThat(tool.onExit().join().exitValue())
                    .as(output)
                    .isZero();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static void append(Path file, Map<String, String> settings) {
        try {
            Files.createDirectories(file.getParent());
            Files.write(
                    file,
                    settings.entrySet().stream().map(Object::toString).toList(),
                    StandardOpenOption.CREATE,
                    StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private List<String> java(String mainClass) {
        Path libs = release == Release.KRAFT_4_4
                ? sandbox.release().kafkaLibs()
                : Path.of(System.getProperty("twinlog.root"), release.libs);
        return List.of(
                "-Xmx768m",
                "-XX:TieredStopAtLevel=1",
                "-Dorg.slf4j.simpleLogger.showDateTime=true",
                "-Dorg.slf4j.simpleLogger.dateTimeFormat=HH:mm:ss.SSS",
                "-cp",
                libs + "/*",
                mainClass);
    }

    private String listeners(int id, Port far) {
        return "INTERNAL://%s%d,NEAR://%s%d,FAR://%s%d"
                .formatted(HOST, port(id, Port.INTERNAL), HOST, port(id, Port.NEAR), HOST, port(id, far));
    }

    private String addresses(Port port) {
        return IntStream.rangeClosed(1, brokers)
                .mapToObj(id -> HOST + port(id, port))
                .collect(Collectors.joining(","));
    }

    private int port(int id, Port port) {
        return basePort + Port.values().length * id + port.ordinal();
    }

    private static String name(int id) {
        return Sandbox.EAST + "/old-" + id;
    }
}
