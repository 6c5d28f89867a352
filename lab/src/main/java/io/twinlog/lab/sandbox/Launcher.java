package io.twinlog.lab.sandbox;

import io.twinlog.client.SettingsFile;
import io.twinlog.core.Refusal;
import io.twinlog.lab.sandbox.relay.Relay;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Writes each process's files and knows its command line. */
final class Launcher {
    /** For processes whose start matters more than their speed. */
    static final List<String> SHORT_LIVED = List.of("-XX:TieredStopAtLevel=1", "-XX:+UseSerialGC");

    private static final List<String> SHARING_A_MACHINE = List.of(
            "-XX:+UseG1GC",
            "-XX:MaxGCPauseMillis=20",
            "-XX:ParallelGCThreads=4",
            "-XX:CICompilerCount=2",
            "-XX:+ExitOnOutOfMemoryError",
            "-Xms128m");

    private static final String LOGGING = """
      rootLogger.level=INFO
      rootLogger.appenderRef.out.ref=out
      appender.out.type=Console
      appender.out.name=out
      appender.out.layout.type=PatternLayout
      appender.out.layout.pattern=[%d] %p %m (%c)%n
      logger.states.name=state.change.logger
      logger.states.level=WARN
      logger.settings.name=org.apache.kafka.common.config
      logger.settings.level=WARN
      """;

    private final SandboxOptions options;
    private final Installation release;
    private final Security security;

    Launcher(Path dir, SandboxOptions options) {
        this.security = new Security(dir);
        this.options = options;
        this.release = new Installation(dir.resolve("release"));
    }

    Installation release() {
        return release;
    }

    Security security() {
        return security;
    }

    /** A user's settings for a Kafka client. */
    Map<String, String> clientSettings(User user) {
        return secured(() -> SettingsFile.read(security.settingsFile(user)), options.clientSettings);
    }

    /** The operator's settings, for commands. */
    Path clientSettings() {
        return release.home().resolve("client.properties");
    }

    void install(Installation from) {
        from.copyTo(release.home());
        archives().forEach(ClassArchive::startRecording);
        Disk.write(logging(), LOGGING);
        if (options.secured) {
            security.generate();
        }
        Disk.writeSettings(clientSettings(), clientSettings(User.OPERATOR));
    }

    /** Only a linked pair loads the classes that most sandboxes need. */
    List<ClassArchive> archives() {
        return options.link ? List.of(release.kafkaClasses(), release.commandClasses()) : List.of();
    }

    void configure(Node node, Cluster cluster) {
        Disk.writeSettings(kafkaSettings(node), KafkaSettings.of(node, cluster, options, security));
        useAgent(node, options.agent);
    }

    /** A node loads the agent if it has the agent's settings file. */
    void useAgent(Node node, boolean agent) {
        if (agent) {
            Disk.writeSettings(
                    agentSettings(node), secured(() -> security.agentSettings(node.cluster()), options.agentSettings));
            addLinkId(node);
        } else {
            Disk.deleteTree(agentSettings(node));
        }
    }

    /** Sets link.id on these nodes, also if they get the agent later, unless the options do. */
    synchronized void nameLink(String id, List<Node> nodes) {
        if (!options.agentSettings.containsKey("link.id")) {
            Disk.write(linkId(), "\nlink.id=" + id + "\n");
            nodes.forEach(this::addLinkId);
        }
    }

    private void addLinkId(Node node) {
        if (Files.exists(linkId()) && Files.exists(agentSettings(node))) {
            Disk.write(
                    agentSettings(node),
                    Disk.io(() -> Files.readString(agentSettings(node)) + Files.readString(linkId())));
        }
    }

    private Path linkId() {
        return release.home().resolve("link.properties");
    }

    /** Formats a new or wiped node. Only a controller needs what Kafka's tool writes, which is kept for the next. */
    void format(Node node, Cluster cluster) {
        if (Files.exists(Path.of(node.logDir(), "meta.properties"))) {
            return;
        }
        if (node.hasController()) {
            Path kept = release.kafkaClasses().place().resolve("first.checkpoint");
            boolean isUsual = hasOurKafka(node) && Formats.isUsual(kafkaSettings(node));
            if (!isUsual || !Files.exists(kept)) {
                formatController(node, cluster);
                if (isUsual) {
                    Formats.keepSnapshot(node, kept);
                }
                return;
            }
            Formats.copySnapshot(kept, node);
        }
        Formats.nameDisks(node, cluster);
    }

    long launchKafka(Node node) {
        List<String> arguments = new ArrayList<>(SHARING_A_MACHINE);
        arguments.add("-Xmx" + options.heap);
        arguments.add(compilers());
        arguments.add("-Dlog4j2.configurationFile=" + logging());
        arguments.addAll(woven(node).orElseGet(() -> asUsersRunIt(node)));
        arguments.add(kafkaSettings(node).toString());
        return node.process().launch(arguments, environment(node));
    }

    /** An added option may be another agent, or one that a prepared archive does not fit. Tiered topics need more hooks. */
    private Optional<List<String>> woven(Node node) {
        return Preparation.of(release)
                .filter(unused -> Files.exists(agentSettings(node))
                        && hasOurKafka(node)
                        && options.tiered.isEmpty()
                        && addedOptions().isEmpty())
                .flatMap(prepared -> prepared.node(release, agentSettings(node)));
    }

    private List<String> asUsersRunIt(Node node) {
        List<String> arguments = new ArrayList<>();
        if (Files.exists(agentSettings(node))) {
            arguments.add("-javaagent:" + release.agentJar() + "=" + agentSettings(node));
        }
        arguments.addAll(addedOptions());
        arguments.addAll(kafkaClassPath(node));
        arguments.add("kafka.Kafka");
        return arguments;
    }

    private List<String> addedOptions() {
        return Stream.concat(
                        options.jvmOptions.stream(), Stream.ofNullable(System.getenv("TWINLOG_SANDBOX_JVM_OPTION")))
                .toList();
    }

    private String compilers() {
        return "-XX:TieredStopAtLevel=" + (options.fullSpeed ? 4 : 1);
    }

    private Map<String, String> environment(Node node) {
        if (options.libfaketime.isEmpty()) {
            return Map.of();
        }
        return Map.of(
                "LD_PRELOAD",
                options.libfaketime,
                "FAKETIME_TIMESTAMP_FILE",
                clockFile(node).toString(),
                "FAKETIME_CACHE_DURATION",
                "1",
                "FAKETIME_DONT_FAKE_MONOTONIC",
                "1",
                "FAKETIME_FORCE_MONOTONIC_FIX",
                "0",
                "NO_FAKE_STAT",
                "1");
    }

    static void shiftClock(Node node, Duration offset) {
        Disk.write(clockFile(node), "%+d%n".formatted(offset.toSeconds()));
    }

    private static Path clockFile(Node node) {
        return Path.of(node.dir(), "clock-offset");
    }

    void launchRelay(JavaProcess relay) {
        List<String> arguments = new ArrayList<>(SHARING_A_MACHINE);
        arguments.add(compilers());
        arguments.addAll(release.commandArguments());
        arguments.addAll(List.of("-Xmx1g", Relay.class.getName(), String.valueOf(relay.port())));
        relay.launch(arguments);
    }

    void launchWitness(JavaProcess witness) {
        Path settings = Disk.writeSettings(
                witness.dir().resolve("witness.properties"),
                secured(security::witnessSettings, options.witnessSettings));
        List<String> arguments = new ArrayList<>(SHORT_LIVED);
        arguments.add("-Xmx128m");
        arguments.addAll(release.commandLine());
        arguments.addAll(List.of("witness", "--listen", Ports.address(witness.port())));
        arguments.addAll(List.of("--config", settings.toString()));
        witness.launch(arguments);
    }

    private Map<String, String> secured(Supplier<Map<String, String>> ifSecured, Map<String, String> chosen) {
        Map<String, String> settings = new TreeMap<>(options.secured ? ifSecured.get() : Map.of());
        settings.putAll(chosen);
        return settings;
    }

    void launchProgram(JavaProcess program, List<String> jvmArguments, Map<String, String> settings) {
        List<String> arguments = new ArrayList<>(SHARING_A_MACHINE);
        arguments.add("-Dlog4j2.configurationFile=" + logging());
        arguments.addAll(addedOptions());
        arguments.addAll(jvmArguments);
        arguments.add(Disk.writeSettings(program.dir().resolve("settings.properties"), settings)
                .toString());
        program.launch(arguments);
    }

    private void formatController(Node node, Cluster cluster) {
        List<String> command = new ArrayList<>(List.of(Installation.java()));
        command.addAll(SHORT_LIVED);
        command.addAll(kafkaClassPath(node));
        command.addAll(List.of("-Dlog4j2.configurationFile=" + logging(), "kafka.tools.StorageTool", "format"));
        command.add("--cluster-id=" + cluster.clusterId());
        command.add("--config=" + kafkaSettings(node));
        Path output = Path.of(node.dir(), "format.log");
        ProcessBuilder tool =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        if (Disk.io(tool::start).onExit().join().exitValue() != 0) {
            throw new Refusal("Kafka could not format " + node.name() + "; see " + output + ".");
        }
    }

    private List<String> kafkaClassPath(Node node) {
        return hasOurKafka(node)
                ? release.kafkaClasses().jvmArguments()
                : List.of("-cp", options.kafkaLibs.get(node.cluster()) + "/*");
    }

    private boolean hasOurKafka(Node node) {
        return !options.kafkaLibs.containsKey(node.cluster());
    }

    private Path logging() {
        return release.home().resolve("log4j2.properties");
    }

    private static Path kafkaSettings(Node node) {
        return Path.of(node.dir(), "server.properties");
    }

    private static Path agentSettings(Node node) {
        return Path.of(node.dir(), "twinlog.properties");
    }
}
