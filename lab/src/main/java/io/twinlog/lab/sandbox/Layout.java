package io.twinlog.lab.sandbox;

import static io.twinlog.lab.sandbox.Sandbox.EAST;
import static io.twinlog.lab.sandbox.Sandbox.WEST;
import static java.util.stream.Collectors.joining;

import com.fasterxml.jackson.annotation.JsonProperty;
import com.fasterxml.jackson.databind.DeserializationFeature;
import io.twinlog.core.Refusal;
import io.twinlog.core.store.Json;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntSupplier;
import java.util.stream.IntStream;
import org.apache.kafka.common.Uuid;

/** The contents of {@code sandbox.json}: every node, folder and port, and how they were chosen. */
record Layout(Map<String, Cluster> clusters, int relayPort, int witnessPort, int nextPort, SandboxOptions options) {
    static final String FILE = "sandbox.json";

    static final int PORTS_A_BROKER = 5;

    /** The claim, the relay's control port, the witness, and a way to it from each cluster. */
    private static final int SHARED_PORTS = 5;

    static int portsNeeded(SandboxOptions options) {
        return SHARED_PORTS + 2 * (options.brokers * PORTS_A_BROKER + options.controllers);
    }

    static Layout plan(Path dir, SandboxOptions options, int basePort) {
        if (options.combined && options.controllers > options.brokers) {
            throw new Refusal("Combined mode puts each controller in a broker; ask for more brokers.");
        }
        IntSupplier ports = IntStream.iterate(basePort + 1, port -> port + 1).iterator()::nextInt;
        int relayPort = ports.getAsInt();
        int witnessPort = ports.getAsInt();
        Map<String, Cluster> clusters = new TreeMap<>();
        Cluster east = planCluster(dir, EAST, 100, options, ports);
        Cluster west = planCluster(dir, WEST, options.sameNodeIds ? 100 : 200, options, ports);
        clusters.put(EAST, east);
        clusters.put(WEST, options.stretched ? west.asPartOf(east) : west);
        return new Layout(clusters, relayPort, witnessPort, ports.getAsInt(), options);
    }

    static Layout read(Path dir) {
        if (!Files.isRegularFile(dir.resolve(FILE))) {
            throw new Refusal(dir + " holds no sandbox; start one with 'twinlog sandbox up --dir'.");
        }
        try {
            return Json.TEXT
                    .readerFor(Layout.class)
                    .with(DeserializationFeature.FAIL_ON_MISSING_CREATOR_PROPERTIES)
                    .readValue(dir.resolve(FILE).toFile());
        } catch (IOException e) {
            throw new Refusal(dir.resolve(FILE) + " does not describe a sandbox; start a sandbox in another folder.");
        }
    }

    void write(Path dir) {
        Disk.write(dir.resolve(FILE), Json.TEXT.valueToTree(this).toPrettyString() + "\n");
    }

    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    String clients() {
        return clusters.values().stream().map(Cluster::clients).collect(joining(","));
    }

    /** The witness itself, with no relay in between. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    String witness() {
        return witnessUrl(options, witnessPort);
    }

    Layout withBrokerIn(Path dir, Cluster cluster) {
        IntSupplier ports = IntStream.iterate(nextPort, port -> port + 1).iterator()::nextInt;
        int id = cluster.brokers().get(cluster.brokers().size() - 1).id() + 1;
        Node broker = node(dir, cluster.name(), id, options.logDirs, brokerPorts(ports));
        return with(cluster.withBroker(broker), ports.getAsInt());
    }

    Layout with(Cluster changed, int freePort) {
        Map<String, Cluster> all = new TreeMap<>(clusters);
        all.put(changed.name(), changed);
        return new Layout(all, relayPort, witnessPort, freePort, options);
    }

    /** Brokers are numbered from {@code firstId + 1}, and controllers from {@code firstId + 91}. */
    private static Cluster planCluster(Path dir, String name, int firstId, SandboxOptions options, IntSupplier ports) {
        String witnessUrl = witnessUrl(options, ports.getAsInt());
        List<Node> brokers = new ArrayList<>();
        for (int i = 1; i <= options.brokers; i++) {
            Map<String, Integer> listeners = brokerPorts(ports);
            if (options.combined && i <= options.controllers) {
                listeners.put(Node.CONTROLLER, ports.getAsInt());
            }
            brokers.add(node(dir, name, firstId + i, options.logDirs, listeners));
        }
        List<Node> controllers =
                new ArrayList<>(brokers.stream().filter(Node::hasController).toList());
        for (int i = 1; !options.combined && i <= options.controllers; i++) {
            controllers.add(node(dir, name, firstId + 90 + i, 1, Map.of(Node.CONTROLLER, ports.getAsInt())));
        }
        return new Cluster(name, Uuid.randomUuid().toString(), witnessUrl, brokers, controllers);
    }

    private static Map<String, Integer> brokerPorts(IntSupplier ports) {
        Map<String, Integer> listeners = new LinkedHashMap<>();
        Node.BROKER_LISTENERS.forEach(listener -> listeners.put(listener, ports.getAsInt()));
        listeners.put(Node.RELAY, ports.getAsInt());
        return listeners;
    }

    private static Node node(Path sandbox, String cluster, int id, int logDirs, Map<String, Integer> ports) {
        Path dir = sandbox.resolve(cluster).resolve(String.valueOf(id));
        List<String> data = IntStream.rangeClosed(1, logDirs)
                .mapToObj(i -> dir.resolve(i == 1 ? "data" : "data" + i).toString())
                .toList();
        return new Node(cluster, id, dir.toString(), data, ports);
    }

    private static String witnessUrl(SandboxOptions options, int port) {
        return (options.witnessSettings.isEmpty() && !options.secured ? "http://" : "https://") + Ports.address(port);
    }
}
