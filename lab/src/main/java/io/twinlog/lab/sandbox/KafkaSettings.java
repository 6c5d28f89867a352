package io.twinlog.lab.sandbox;

import static java.util.stream.Collectors.joining;

import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;

/** The {@code server.properties} of a sandbox node. */
final class KafkaSettings {
    private static final String HEARTBEAT = "broker.heartbeat.interval.ms";

    /** Many brokers share one machine, so each gets few threads and small buffers and indexes. */
    private static final Map<String, String> MODEST = Map.of(
            "num.network.threads",
            "2",
            "num.io.threads",
            "4",
            "background.threads",
            "4",
            "log.index.size.max.bytes",
            "262144",
            "log.cleaner.dedupe.buffer.size",
            "16777216",
            "group.coordinator.threads",
            "2",
            "socket.send.buffer.bytes",
            "-1",
            "socket.receive.buffer.bytes",
            "-1",
            HEARTBEAT,
            "500");

    /** In a stretched cluster east replicates by INTERNAL and west by PEER. So at each site, the other's is relayed. */
    private static final Map<String, String> CROSSED = Map.of(Node.INTERNAL, Node.PEER, Node.PEER, Node.INTERNAL);

    private KafkaSettings() {}

    static Map<String, String> of(Node node, Cluster cluster, SandboxOptions options, Security security) {
        Map<String, String> settings = new TreeMap<>(MODEST);
        settings.put("node.id", String.valueOf(node.id()));
        settings.put("process.roles", roles(node));
        settings.put("log.dirs", String.join(",", node.logDirs()));
        settings.putAll(
                network(node, cluster, options.stretched && node.cluster().equals(Sandbox.WEST) ? CROSSED : Map.of()));
        settings.putAll(replication(options));
        if (options.secured) {
            settings.putAll(security.kafkaSettings(cluster.name()));
            // The interval is also a heartbeat's timeout, and after a missed one a TLS handshake must fit into it.
            settings.remove(HEARTBEAT);
        }
        if (options.tiered.contains(cluster.name())) {
            settings.putAll(RemoteStore.of(node).kafkaSettings(settings));
        }
        settings.putAll(options.settings);
        settings.putAll(options.clusterSettings.getOrDefault(cluster.name(), Map.of()));
        return settings;
    }

    private static String roles(Node node) {
        if (!node.hasBroker()) {
            return "controller";
        }
        return node.hasController() ? "broker,controller" : "broker";
    }

    private static Map<String, String> network(Node node, Cluster cluster, Map<String, String> renamed) {
        Map<String, String> settings = new TreeMap<>();
        settings.put(
                "controller.quorum.voters",
                cluster.controllers().stream()
                        .map(voter -> voter.id() + "@" + voter.address(Node.CONTROLLER))
                        .collect(joining(",")));
        settings.put("controller.listener.names", Node.CONTROLLER);
        settings.put(
                "listener.security.protocol.map",
                Node.BROKER_LISTENERS.stream()
                        .map(listener -> listener + ":PLAINTEXT")
                        .collect(joining(",", "CONTROLLER:PLAINTEXT,", "")));
        settings.put("listeners", listeners(node, renamed, node::address));
        if (node.hasBroker()) {
            settings.put("inter.broker.listener.name", Node.INTERNAL);
            settings.put(
                    "advertised.listeners",
                    listeners(node, renamed, name -> node.address(name.equals(Node.PEER) ? Node.RELAY : name)));
        }
        return settings;
    }

    private static String listeners(Node node, Map<String, String> renamed, Function<String, String> address) {
        return node.ports().keySet().stream()
                .filter(name -> !name.equals(Node.RELAY))
                .map(name -> renamed.getOrDefault(name, name) + "://" + address.apply(name))
                .collect(joining(","));
    }

    private static Map<String, String> replication(SandboxOptions options) {
        String replicas = String.valueOf(Math.min(3, options.brokers));
        String inSync = options.brokers >= 3 ? "2" : "1";
        String partitions = String.valueOf(options.internalPartitions);
        return Map.of(
                "default.replication.factor", replicas,
                "min.insync.replicas", inSync,
                "offsets.topic.replication.factor", replicas,
                "offsets.topic.num.partitions", partitions,
                "transaction.state.log.replication.factor", replicas,
                "transaction.state.log.min.isr", inSync,
                "transaction.state.log.num.partitions", partitions,
                "share.coordinator.state.topic.replication.factor", replicas,
                "share.coordinator.state.topic.min.isr", inSync,
                "share.coordinator.state.topic.num.partitions", partitions);
    }
}
