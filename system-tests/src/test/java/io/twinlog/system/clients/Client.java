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
    LIBRDKAFKA(List.of());

    private static final Path ROOT = Path.of(System.getProperty("twinlog.root"));
    private static final Path MODULE = ROOT.resolve("system-tests");
    private static final Path PYTHON = ROOT.resolve(".tools/python/bin/python");

    private final List<String> settings;

    Client(List<String> settings) {
        this.settings = settings;
    }

    /** The script .ci/run installs librdkafka. */
    boolean isInstalled() {
        return this != LIBRDKAFKA || Files.isExecutable(PYTHON);
    }

    String application() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** What docs/clients.md gives for leaving a silent region. */
    List<String> settingsForSilence() {
        String connect = "socket.connection.setup.timeout.ms=3000";
        return this == LIBRDKAFKA
                ? List.of("socket.timeout.ms=5000", "metadata.recovery.rebootstrap.trigger.ms=5000", connect)
                : List.of("request.timeout.ms=5000", "metadata.recovery.rebootstrap.trigger.ms=2000", connect);
    }

    List<String> command(String bootstrapServers, List<String> moreSettings) {
        List<String> command = new ArrayList<>(
                switch (this) {
                    case LIBRDKAFKA -> python("application.py");
                    case JAVA_3_9 ->
                        java(MODULE.resolve("target/test-classes")
                                + File.pathSeparator
                                + MODULE.resolve("target/older-client/*"));
                    case JAVA, JAVA_CONSUMER_PROTOCOL -> java(System.getProperty("java.class.path"));
                });
        command.addAll(List.of(application(), "bootstrap.servers=" + bootstrapServers));
        command.addAll(settings);
        command.addAll(moreSettings);
        return command;
    }

    static List<String> python(String script) {
        return List.of(
                PYTHON.toString(),
                MODULE.resolve("src/test/python").resolve(script).toString());
    }

    private static List<String> java(String classPath) {
        Path java = Path.of(System.getProperty("java.home"), "bin", "java");
        return List.of(java.toString(), "-Xmx256m", "-cp", classPath, JavaApplication.class.getName());
    }
}
