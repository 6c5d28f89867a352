package io.twinlog.agent.clone;

import io.twinlog.agent.clone.CloneCalls.FinishClone;
import io.twinlog.agent.hook.SharedSegments;
import io.twinlog.client.CloneFolder;
import io.twinlog.core.link.LinkSpec;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.Endpoint;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.utils.Utils;
import org.apache.kafka.image.MetadataImage;
import scala.jdk.javaapi.CollectionConverters;

/** The settings of a clone's node: its broker's, on other ports, and without all that leads to a real cluster or its storage. */
final class CloneSettings {
    private static final String CONTROLLER = "REHEARSAL";
    private static final Pattern DROPPED = Pattern.compile(
            "controller\\.quorum\\..*|early\\.start\\.listeners|log\\.dir|cordoned\\.log\\.dirs"
                    + "|remote\\..*|rsm\\..*|rlmm\\..*|log\\.local\\.retention\\..*|metric\\.reporters|kafka\\.metrics\\.reporters");
    /** What logins, TLS and plug-ins may need. Agents, JMX ports and log files stay the broker's. */
    private static final Pattern JVM_OPTIONS =
            Pattern.compile("-D(java\\.security|java\\.net|javax|jdk\\.tls|org\\.apache\\.kafka)\\..*|--add-.*=.*");

    private static final List<String> SET_TO_ONE = List.of(
            "default.replication.factor",
            "min.insync.replicas",
            "offsets.topic.replication.factor",
            "transaction.state.log.replication.factor",
            "transaction.state.log.min.isr",
            "share.coordinator.state.topic.replication.factor",
            "share.coordinator.state.topic.num.partitions",
            "share.coordinator.state.topic.min.isr");
    private static final Map<String, String> FIXED = Map.of(
            // Compacting would copy every shared segment.
            "log.cleaner.enable", "false",
            "num.recovery.threads.per.data.dir", "16",
            // The report reads the logs' ends there.
            "replica.high.watermark.checkpoint.interval.ms", "500",
            // Nodes are started by hand, in any order.
            "initial.broker.registration.timeout.ms", "3600000",
            "controller.listener.names", CONTROLLER);
    private static final Map<String, String> LOGGING = Map.of(
            "rootLogger.level", "WARN",
            "rootLogger.appenderRef.out.ref", "out",
            "appender.out.type", "Console",
            "appender.out.name", "out",
            "appender.out.layout.type", "PatternLayout",
            "appender.out.layout.pattern", "[%d] %p %m (%c)%n");

    private final KafkaConfig broker;
    private final MetadataImage image;
    private final List<LinkSpec> links;
    private final FinishClone plan;

    CloneSettings(KafkaConfig broker, MetadataImage image, List<LinkSpec> links, FinishClone plan) {
        this.links = links;
        this.broker = broker;
        this.image = image;
        this.plan = plan;
    }

    static List<Endpoint> advertised(KafkaConfig broker) {
        return CollectionConverters.asJava(broker.effectiveAdvertisedBrokerListeners());
    }

    static Set<Integer> ports(KafkaConfig broker) {
        return Stream.concat(advertised(broker).stream(), CollectionConverters.asJava(broker.listeners()).stream())
                .map(Endpoint::port)
                .collect(Collectors.toSet());
    }

    /** The launch comes last, since it makes the folder fit to be served. */
    void write(CloneFolder folder, Collection<Path> logDirs) throws IOException {
        Path metadata = Files.createDirectory(folder.path().resolve("metadata"));
        for (Path dir : Stream.concat(logDirs.stream(), Stream.of(metadata)).toList()) {
            store(
                    dir.resolve("meta.properties"),
                    Map.of(
                            "version",
                            "1",
                            "cluster.id",
                            plan.clusterId(),
                            "node.id",
                            String.valueOf(broker.nodeId()),
                            "directory.id",
                            Uuid.randomUuid().toString()));
        }
        if (hasController()) {
            new CloneMetadata(image, links, plan).write(metadata);
        }
        Map<String, String> settings = inherited();
        settings.putAll(FIXED);
        SET_TO_ONE.forEach(name -> settings.put(name, "1"));
        settings.put("process.roles", hasController() ? "broker,controller" : "broker");
        settings.put("log.dirs", logDirs.stream().map(Path::toString).collect(Collectors.joining(",")));
        settings.put("metadata.log.dir", metadata.toString());
        addNetwork(settings);
        store(folder.settings(), settings);
        folder.write(launch(folder));
    }

    private Map<String, String> inherited() {
        Map<String, String> settings = new TreeMap<>();
        // As they were written, so that a config provider's secrets stay with it.
        broker.props().forEach((name, value) -> settings.put(name.toString(), value.toString()));
        for (String scope : List.of("", String.valueOf(broker.nodeId()))) {
            settings.putAll(
                    image.configs().configMapForResource(new ConfigResource(ConfigResource.Type.BROKER, scope)));
        }
        settings.keySet().removeIf(DROPPED.asMatchPredicate());
        return settings;
    }

    /** The controller's listener is secured like the one between brokers, since a broker has no other server's keys. */
    private void addNetwork(Map<String, String> settings) {
        String controller = Utils.formatAddress(plan.controllerHost(), plan.controllerPort());
        ListenerName between = broker.interBrokerListenerName();
        settings.put("controller.quorum.voters", plan.controller() + "@" + controller);
        settings.put("listeners", shifted(CollectionConverters.asJava(broker.dataPlaneListeners())));
        settings.put("advertised.listeners", shifted(advertised(broker)));
        settings.put("sasl.mechanism.controller.protocol", broker.saslMechanismInterBrokerProtocol());
        settings.put(
                "listener.security.protocol.map",
                broker.effectiveListenerSecurityProtocolMap().entrySet().stream()
                        .map(listener -> listener.getKey().value() + ":" + listener.getValue())
                        .collect(Collectors.joining(
                                ",", "", "," + CONTROLLER + ":" + broker.interBrokerSecurityProtocol())));
        Map.copyOf(settings).forEach((name, value) -> {
            if (name.startsWith(between.configPrefix())) {
                settings.put(
                        new ListenerName(CONTROLLER).configPrefix()
                                + name.substring(between.configPrefix().length()),
                        value);
            }
        });
    }

    private String shifted(List<Endpoint> listeners) {
        List<String> all = new ArrayList<>();
        for (Endpoint each : listeners) {
            String host = Objects.requireNonNullElse(each.host(), "");
            all.add(each.listener() + "://" + Utils.formatAddress(host, each.port() + plan.portOffset()));
            if (hasController()
                    && each.listener().equals(broker.interBrokerListenerName().value())) {
                all.add(CONTROLLER + "://" + Utils.formatAddress(host, plan.controllerPort()));
            }
        }
        return String.join(",", all);
    }

    private boolean hasController() {
        return plan.controller() == broker.nodeId();
    }

    private static CloneFolder.Launch launch(CloneFolder folder) throws IOException {
        Path logging = folder.path().resolve("log4j2.properties");
        store(logging, LOGGING);
        Path agent = Path.of(URI.create(CloneNode.class
                .getProtectionDomain()
                .getCodeSource()
                .getLocation()
                .toString()));
        List<String> arguments =
                new ArrayList<>(ManagementFactory.getRuntimeMXBean().getInputArguments());
        arguments.removeIf(JVM_OPTIONS.asMatchPredicate().negate());
        arguments.addAll(List.of(
                "-javaagent:" + agent + "=" + SharedSegments.ASK,
                "-XX:+ExitOnOutOfMemoryError",
                "-Dlog4j2.configurationFile=" + logging,
                "-cp",
                System.getProperty("java.class.path"),
                CloneNode.class.getName(),
                folder.path().toString()));
        return new CloneFolder.Launch(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                System.getProperty("user.dir"),
                arguments);
    }

    private static void store(Path file, Map<String, String> settings) throws IOException {
        try (OutputStream out = Files.newOutputStream(file)) {
            Utils.mkProperties(settings).store(out, null);
        }
    }
}
