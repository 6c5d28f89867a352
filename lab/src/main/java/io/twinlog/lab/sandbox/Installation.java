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
        List<String> arguments = new ArrayList<>(commandArguments());
        // The JVM's warnings would go to standard output.
        arguments.addAll(List.of("-Xlog:disable", "-Dtwinlog.home=" + home, "io.twinlog.cli.Twinlog"));
        return arguments;
    }

    /** The JVM's arguments for running a class of the command line's jars. */
    List<String> commandArguments() {
        return Preparation.of(this)
                .flatMap(prepared -> prepared.command(this))
                .orElseGet(commandClasses()::jvmArguments);
    }

    Path commandLibs() {
        return home.resolve("lib");
    }

    ClassArchive commandClasses() {
        return classes(commandLibs());
    }

    ClassArchive kafkaClasses() {
        return classes(kafkaLibs());
    }

    private ClassArchive classes(Path jars) {
        Path lists =
                Preparation.of(this).map(Preparation::folder).orElse(home).resolve("loaded-from-" + jars.getFileName());
        return new ClassArchive(jars, lists, ClassArchive.usersCache());
    }
}
