package io.twinlog.system.clients;

import java.io.File;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** An application of the module in system-tests/frameworks. */
enum Framework {
    STREAMS_AT_LEAST_ONCE,
    STREAMS_EXACTLY_ONCE,
    SPRING,
    CONNECT,
    FLINK,
    SHARE_CONSUMER;

    /** What those without a source of their own read. */
    static final String INPUT = "input";

    private static final Path BUILT = Path.of(System.getProperty("twinlog.root"), "system-tests/frameworks/target");

    /** Also the topic of its results. */
    String application() {
        return name().toLowerCase(Locale.ROOT);
    }

    List<String> command(String bootstrapServers, Path folder) {
        List<String> classPath = new ArrayList<>(List.of(BUILT + "/classes", BUILT + "/libs/*"));
        if (this == FLINK) {
            classPath.add(0, BUILT + "/flinks-client.jar");
        }
        List<String> command =
                new ArrayList<>(Client.java(String.join(File.pathSeparator, classPath), "io.twinlog.frameworks.Job"));
        command.addAll(List.of(
                application(),
                bootstrapServers,
                INPUT,
                folder.resolve(application()).toString()));
        return command;
    }
}
