package io.twinlog.lab.sandbox;

import com.fasterxml.jackson.annotation.JsonProperty;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One Kafka process of a sandbox.
 *
 * @param ports by listener name, with {@link #RELAY} for the port at which the other site arrives
 */
public record Node(String cluster, int id, String dir, List<String> logDirs, Map<String, Integer> ports) {
    public static final String INTERNAL = "INTERNAL";
    public static final String DIRECT = "DIRECT";
    public static final String CLIENTS = "CLIENTS";
    public static final String PEER = "PEER";
    public static final String CONTROLLER = "CONTROLLER";
    public static final String RELAY = "RELAY";
    static final List<String> BROKER_LISTENERS = List.of(INTERNAL, DIRECT, CLIENTS, PEER);

    /** How faults name this node, such as {@code west/201}. */
    public String name() {
        return cluster + "/" + id;
    }

    /** The first of Kafka's data directories. */
    @JsonProperty(access = JsonProperty.Access.READ_ONLY)
    public String logDir() {
        return logDirs.get(0);
    }

    /** Everything that the process has printed, over all its starts. */
    public Path output() {
        return process().output();
    }

    public int port(String listener) {
        return Objects.requireNonNull(ports.get(listener), () -> name() + " has no listener " + listener);
    }

    public String address(String listener) {
        return Ports.address(port(listener));
    }

    public boolean hasBroker() {
        return ports.containsKey(DIRECT);
    }

    public boolean hasController() {
        return ports.containsKey(CONTROLLER);
    }

    /** Kafka opens a broker's listeners only once it is unfenced, so an open port means ready. */
    JavaProcess process() {
        return new JavaProcess(name(), Path.of(dir), port(hasBroker() ? DIRECT : CONTROLLER));
    }
}
