package io.twinlog.lab.sandbox;

import io.twinlog.core.Refusal;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The folder that stands for one cluster's remote storage, and how well it works. */
public record RemoteStore(Path dir) {
    private static final String METADATA = "rlmm.config.remote.log.metadata.";

    /** What befalls each call of the store. */
    public record Condition(int delayMs, int failPercent) {
        public static final Condition WELL = new Condition(0, 0);

        public Condition {
            if (delayMs < 0 || failPercent < 0 || failPercent > 100) {
                throw new Refusal(
                        "A store cannot fail like that; give a delay from 0 up, and a percentage from 0 to 100.");
            }
        }
    }

    public static RemoteStore of(Cluster cluster) {
        RemoteStore store = of(cluster.brokers().get(0));
        if (!Files.isDirectory(store.dir)) {
            throw new Refusal(cluster.name() + " has no remote store; start the sandbox with --tiered.");
        }
        return store;
    }

    static RemoteStore of(Node node) {
        return new RemoteStore(Path.of(node.dir()).resolveSibling("store"));
    }

    public String cluster() {
        return dir.getName(dir.getNameCount() - 2).toString();
    }

    /** With a folder for each partition. */
    public Path objects() {
        return dir.resolve("objects");
    }

    public void set(Condition condition) {
        Path draft = dir.resolve("condition.next");
        Disk.write(draft, condition.delayMs() + " " + condition.failPercent());
        Disk.io(() -> Files.move(draft, conditionFile(), StandardCopyOption.ATOMIC_MOVE));
    }

    /** Runs inside brokers, which have none of the command line's libraries. */
    public Condition condition() {
        try {
            String[] numbers = Files.readString(conditionFile()).split(" ", 2);
            return new Condition(Integer.parseInt(numbers[0]), Integer.parseInt(numbers[1]));
        } catch (IOException neverSet) {
            return Condition.WELL;
        }
    }

    /** Adds a line to the file "calls". This too runs inside brokers. */
    public void noteCall(String kind) {
        try {
            Files.writeString(dir.resolve("calls"), kind + "\n", StandardOpenOption.CREATE, StandardOpenOption.APPEND);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path conditionFile() {
        return dir.resolve("condition");
    }

    /** @param others the node's other settings */
    Map<String, String> kafkaSettings(Map<String, String> others) {
        Disk.io(() -> Files.createDirectories(objects()));
        Map<String, String> settings = new TreeMap<>();
        settings.put("remote.log.storage.system.enable", "true");
        // Named in text, since only a broker can load it.
        settings.put("remote.log.storage.manager.class.name", getClass().getPackageName() + ".store.FolderStore");
        settings.put("remote.log.storage.manager.class.path", classPath());
        settings.put("rsm.config.dir", dir.toString());
        settings.put("remote.log.metadata.manager.listener.name", Node.INTERNAL);
        settings.put(METADATA + "topic.num.partitions", "3");
        settings.put(METADATA + "topic.replication.factor", others.getOrDefault("default.replication.factor", "1"));
        settings.put(METADATA + "topic.min.isr", others.getOrDefault("min.insync.replicas", "1"));
        others.forEach((name, value) -> {
            if (name.startsWith("ssl.")) {
                settings.put(METADATA + "common.client." + name, value);
            }
        });
        // Kafka's defaults would keep a segment local for minutes.
        settings.put("remote.log.manager.task.interval.ms", "500");
        settings.put("log.retention.check.interval.ms", "500");
        settings.put("log.initial.task.delay.ms", "500");
        return settings;
    }

    private String classPath() {
        try (Stream<Path> jars =
                Disk.io(() -> Files.list(dir.resolve("../../release/lib").normalize()))) {
            return jars.filter(jar -> String.valueOf(jar.getFileName()).matches("twinlog-(lab|core)-.*"))
                    .map(Path::toString)
                    .collect(Collectors.joining(File.pathSeparator));
        }
    }
}
