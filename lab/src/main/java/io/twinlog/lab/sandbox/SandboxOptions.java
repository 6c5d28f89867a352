package io.twinlog.lab.sandbox;

import com.fasterxml.jackson.annotation.JsonAutoDetect;
import com.fasterxml.jackson.annotation.JsonAutoDetect.Visibility;
import io.twinlog.core.Refusal;
import io.twinlog.core.link.LinkMode;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What kind of sandbox to start. The defaults give a small pair with a default link, on free ports. */
@JsonAutoDetect(fieldVisibility = Visibility.ANY)
public final class SandboxOptions {
    int brokers = 3;
    int controllers = 1;
    int basePort;
    int rttMs;
    int logDirs = 1;
    int internalPartitions = 6;
    String heap = "768m";
    String libfaketime = "";

    @Nullable
    LinkMode mode;

    boolean link = true;
    boolean agent = true;
    boolean sameNodeIds;
    boolean combined;
    boolean stretched;
    boolean detached;
    boolean fullSpeed;
    boolean secured;
    final Map<String, String> settings = new TreeMap<>();
    final Map<String, Map<String, String>> clusterSettings = new TreeMap<>();
    final Map<String, String> agentSettings = new TreeMap<>();
    final Map<String, String> clientSettings = new TreeMap<>();
    final Map<String, String> witnessSettings = new TreeMap<>();
    final Map<String, String> kafkaLibs = new TreeMap<>();
    final List<String> jvmOptions = new ArrayList<>();
    final List<String> tiered = new ArrayList<>();

    /** For a sandbox whose links do not wait for the standby. */
    public static SandboxOptions asynchronous() {
        return new SandboxOptions().mode(LinkMode.ASYNC);
    }

    public SandboxOptions brokers(int perCluster) {
        brokers = within(perCluster, 1, 64, "brokers");
        return this;
    }

    public SandboxOptions controllers(int perCluster) {
        controllers = within(perCluster, 1, 7, "controllers");
        return this;
    }

    /** Uses consecutive ports from here. Without it a free range is chosen. */
    public SandboxOptions basePort(int port) {
        basePort = within(port, 1024, 65_000, "the base port");
        return this;
    }

    /** The round trip between any two of the three sites. */
    public SandboxOptions rttMs(int milliseconds) {
        rttMs = within(milliseconds, 0, 10_000, "the round trip in milliseconds");
        return this;
    }

    public SandboxOptions logDirs(int perBroker) {
        logDirs = within(perBroker, 1, 16, "log directories");
        return this;
    }

    /** Partitions of Kafka's offsets and transactions topics, on both clusters. */
    public SandboxOptions internalPartitions(int count) {
        internalPartitions = within(count, 1, 1000, "internal partitions");
        return this;
    }

    /** A broker's largest heap, such as {@code 2g}. */
    public SandboxOptions heap(String size) {
        if (!size.matches("[1-9][0-9]*[mMgG]")) {
            throw new Refusal("'" + size + "' is not a heap size; give one such as 768m or 2g.");
        }
        heap = size;
        return this;
    }

    /** The mode of every link that is created without one. Null leaves it to {@code link create}. */
    public SandboxOptions mode(@Nullable LinkMode ofLinks) {
        mode = ofLinks;
        return this;
    }

    public SandboxOptions withoutLink() {
        link = false;
        return this;
    }

    /** Stock Kafka, and so no link. */
    public SandboxOptions withoutAgent() {
        agent = false;
        return withoutLink();
    }

    /**
     * One cluster of stock Kafka with brokers at both sites, for comparisons. Their replication crosses the line, but
     * west reaches east's controllers with no delay.
     */
    public SandboxOptions stretched() {
        stretched = true;
        return withoutAgent().setting(Sandbox.WEST, "inter.broker.listener.name", Node.PEER);
    }

    /** Numbers west's nodes like east's. */
    public SandboxOptions sameNodeIds() {
        sameNodeIds = true;
        return this;
    }

    /** Runs the controllers inside the first brokers. */
    public SandboxOptions combined() {
        combined = true;
        return this;
    }

    /** Lets the nodes use the JVM's optimizing compiler, as measurements need. It doubles the CPU that starting takes. */
    public SandboxOptions fullSpeed(boolean wanted) {
        fullSpeed = wanted;
        return this;
    }

    /** TLS, logins and ACLs everywhere; see {@link Security}. */
    public SandboxOptions secured() {
        secured = true;
        return this;
    }

    /** Gives a cluster tiered storage, in a {@link RemoteStore} of its own, and lets links cover tiered topics. */
    public SandboxOptions tiered(String cluster) {
        if (!List.of(Sandbox.EAST, Sandbox.WEST).contains(cluster)) {
            throw new Refusal("A sandbox has no cluster '" + cluster + "' to tier; choose east or west.");
        }
        tiered.add(cluster);
        agentSettings.putIfAbsent("internal.tiered.topics", "true");
        return this;
    }

    /** Loads libfaketime from this file into every Kafka node, so that their wall clocks can be shifted. */
    public SandboxOptions libfaketime(String library) {
        if (!library.isEmpty() && !Files.isRegularFile(Path.of(library))) {
            throw new Refusal(library + " is not a file; give the path of libfaketimeMT.so.1.");
        }
        libfaketime = library;
        return this;
    }

    /** Lets the sandbox outlive this process. */
    public SandboxOptions detached() {
        detached = true;
        return this;
    }

    /** A Kafka setting for every broker and controller. */
    public SandboxOptions setting(String name, String value) {
        settings.put(name, value);
        return this;
    }

    /** A Kafka setting for the nodes of one cluster. */
    public SandboxOptions setting(String cluster, String name, String value) {
        clusterSettings.computeIfAbsent(cluster, unused -> new TreeMap<>()).put(name, value);
        return this;
    }

    /** A line of the agent's settings file on every node. */
    public SandboxOptions agentSetting(String name, String value) {
        agentSettings.put(name, value);
        return this;
    }

    /** A Kafka client setting for the commands and clients that the sandbox runs. */
    public SandboxOptions clientSetting(String name, String value) {
        clientSettings.put(name, value);
        return this;
    }

    /** A TLS setting of the witness. With any, it serves HTTPS. */
    public SandboxOptions witnessSetting(String name, String value) {
        witnessSettings.put(name, value);
        return this;
    }

    /** Runs one cluster on the Kafka jars in a folder, such as another release's {@code libs}. */
    public SandboxOptions kafkaLibs(String cluster, Path folder) {
        kafkaLibs.put(cluster, folder.toAbsolutePath().toString());
        return this;
    }

    /** An option for the JVM of every broker, controller and added program. */
    public SandboxOptions jvmOption(String option) {
        jvmOptions.add(option);
        return this;
    }

    private static int within(int value, int least, int most, String what) {
        if (value < least || value > most) {
            throw new Refusal(
                    "A sandbox cannot have %d for %s; choose from %d to %d.".formatted(value, what, least, most));
        }
        return value;
    }
}
