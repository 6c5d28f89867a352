package io.twinlog.system.clients;

import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** A client library, and how an application on it is started. */
enum Client {
    JAVA(List.of()),
    JAVA_CONSUMER_PROTOCOL(List.of("group.protocol=consumer")),
    JAVA_3_9(List.of()),
    JAVA_3_4(List.of()),
    JAVA_2_8(List.of("enable.idempotence=true")),
    JAVA_TUNED(List.of()),
    LIBRDKAFKA(List.of()),
    LIBRDKAFKA_TUNED(List.of()),
    KAFKA_PYTHON(List.of()),
    AIOKAFKA(List.of()),
    KAFKAJS(List.of());

    private static final Path ROOT = Path.of(System.getProperty("twinlog.root"));
    private static final Path MODULE = ROOT.resolve("system-tests");
    private static final Path PYTHON = ROOT.resolve(".tools/python/bin/python");
    /** The served builds of these libraries and of librdkafka's binding need different Pythons. */
    private static final Path OLDER_PYTHON = ROOT.resolve(".tools/python-clients/bin/python");

    private static final Path NODE = MODULE.resolve("src/test/node");

    private final List<String> settings;

    Client(List<String> settings) {
        this.settings = settings;
    }

    /** The script .ci/run installs those that are not Java's. */
    boolean isInstalled() {
        return switch (this) {
            case LIBRDKAFKA, LIBRDKAFKA_TUNED -> Files.isExecutable(PYTHON);
            case KAFKA_PYTHON, AIOKAFKA -> Files.isExecutable(OLDER_PYTHON);
            case KAFKAJS -> Files.isDirectory(NODE.resolve("node_modules"));
            default -> true;
        };
    }

    boolean hasTransactionProtocol2() {
        return this == JAVA || this == JAVA_CONSUMER_PROTOCOL || this == JAVA_TUNED;
    }

    /** When a coordinator changes, the others may need a new producer, or read again from their last commit, on stock Kafka too. */
    boolean followsItsCoordinator() {
        return this != KAFKAJS && this != KAFKA_PYTHON;
    }

    String application() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** What docs/clients.md gives for leaving a silent region. */
    List<String> settingsForSilence() {
        String connect = "socket.connection.setup.timeout.ms=3000";
        return this == LIBRDKAFKA || this == LIBRDKAFKA_TUNED
                ? List.of("socket.timeout.ms=5000", "metadata.recovery.rebootstrap.trigger.ms=5000", connect)
                : List.of(
                        "request.timeout.ms=5000",
                        "metadata.recovery.rebootstrap.trigger.ms=2000",
                        JavaApplication.CONSUMERS + "metadata.recovery.rebootstrap.trigger.ms=30000",
                        connect);
    }

    List<String> command(String bootstrapServers, List<String> moreSettings) {
        List<String> command = new ArrayList<>(
                switch (this) {
                    case LIBRDKAFKA, LIBRDKAFKA_TUNED -> python("application.py");
                    case KAFKA_PYTHON, AIOKAFKA -> python(OLDER_PYTHON, application() + "_application.py");
                    case KAFKAJS ->
                        List.of("node", NODE.resolve("application.js").toString());
                    case JAVA_3_9, JAVA_3_4, JAVA_2_8 ->
                        java(String.join(
                                File.pathSeparator,
                                MODULE.resolve("target/test-classes").toString(),
                                MODULE.resolve("target/older-clients/" + application() + ".jar")
                                        .toString(),
                                MODULE.resolve("target/older-clients/slf4j-api.jar")
                                        .toString()));
                    case JAVA, JAVA_CONSUMER_PROTOCOL, JAVA_TUNED -> java(System.getProperty("java.class.path"));
                });
        command.addAll(List.of(application(), "bootstrap.servers=" + bootstrapServers));
        command.addAll(this == JAVA_TUNED || this == LIBRDKAFKA_TUNED ? settingsForSilence() : settings);
        command.addAll(moreSettings);
        return command;
    }

    static List<String> python(String script) {
        return python(PYTHON, script);
    }

    private static List<String> python(Path interpreter, String script) {
        return List.of(
                interpreter.toString(),
                MODULE.resolve("src/test/python").resolve(script).toString());
    }

    private static List<String> java(String classPath) {
        return java(classPath, JavaApplication.class.getName());
    }

    static List<String> java(String classPath, String mainClass) {
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        return List.of(
                java.toString(),
                "-Xmx256m",
                "-XX:TieredStopAtLevel=1",
                "-XX:+UseSerialGC",
                "-cp",
                classPath,
                mainClass);
    }
}
