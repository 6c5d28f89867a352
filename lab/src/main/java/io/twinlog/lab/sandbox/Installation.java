package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/** An unpacked release: the agent, the command line's jars and the Kafka jars for sandboxes. */
public record Installation(Path home) {
    private static final String AGENT = "twinlog-agent.jar";
    private static final String BUILT = "dist/target/twinlog";

    /** The release that is running, or else the one last built in the checkout around us. */
    public static Installation find() {
        String home = System.getProperty("twinlog.home");
        if (home != null && Files.exists(Path.of(home, AGENT))) {
            return new Installation(Path.of(home));
        }
        for (Path dir = Path.of("").toAbsolutePath(); dir != null; dir = dir.getParent()) {
            if (Files.exists(dir.resolve(BUILT).resolve(AGENT))) {
                return new Installation(dir.resolve(BUILT));
            }
        }
        throw new Refusal("No built release was found; run 'mvn -Dquick package' first.");
    }

    /** The program that runs this JVM. */
    public static String java() {
        return Path.of(System.getProperty("java.home"), "bin", "java").toString();
    }

    /** A private copy, so that a rebuild or an upgrade never changes jars under running nodes. */
    Installation copyTo(Path folder) {
        Disk.copyTree(home, folder);
        return new Installation(folder);
    }

    public Path agentJar() {
        return home.resolve(AGENT);
    }

    public Path kafkaLibs() {
        return home.resolve("kafka");
    }

    /** The JVM arguments that run the command line, up to the command's name. */
    List<String> commandLine() {
        List<String> arguments = new ArrayList<>(commandClasses().jvmArguments());
        // The JVM's warnings would go to standard output.
        arguments.addAll(List.of("-Xlog:disable", "-Dtwinlog.home=" + home, "io.twinlog.cli.Twinlog"));
        return arguments;
    }

    ClassArchive commandClasses() {
        return new ClassArchive(home.resolve("lib"), home.resolve("loaded-from-lib"), ClassArchive.usersCache());
    }

    ClassArchive kafkaClasses() {
        return new ClassArchive(kafkaLibs(), home.resolve("loaded-from-kafka"), ClassArchive.usersCache());
    }
}
