package io.twinlog.lab.bench;

import io.twinlog.lab.sandbox.Sandbox;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;

/** A MirrorMaker 2 worker at the standby's site. It reads through the relay, as Twinlog does. */
final class MirrorMaker implements Mirror {
    private static final Map<String, String> BATCHED = Map.of(
            "west.producer.linger.ms", "100",
            "east.consumer.fetch.min.bytes", "262144",
            "east.consumer.fetch.max.wait.ms", "100");

    private final Sandbox sandbox;
    private final String worker;

    MirrorMaker(Sandbox sandbox, Path libs, boolean batched) {
        Map<String, String> settings = tuned();
        Pair.connection(sandbox, sandbox.east().peer())
                .forEach((name, value) -> settings.put("east." + name, value.toString()));
        Pair.connection(sandbox, sandbox.west().direct())
                .forEach((name, value) -> settings.put("west." + name, value.toString()));
        settings.putAll(batched ? BATCHED : Map.of());
        List<String> jvm = List.of(
                "-Xms2g",
                "-Xmx6g",
                "-XX:ParallelGCThreads=8",
                "-cp",
                libs.toAbsolutePath() + "/*",
                "org.apache.kafka.connect.mirror.MirrorMaker");
        this.sandbox = sandbox;
        this.worker = sandbox.addProgram(Sandbox.WEST, "mirrormaker", jvm, settings);
    }

    @Override
    public void hold() {
        sandbox.pause(worker);
    }

    @Override
    public void release() {
        sandbox.resume(worker);
    }

    @Override
    public List<String> processes() {
        return List.of(worker);
    }

    @Override
    public void failOver() {
        // The standby was writable all along.
    }

    @Override
    public void close() {
        // The worker ends with the sandbox.
    }

    private static Map<String, String> tuned() {
        Properties file = new Properties();
        try (InputStream in = MirrorMaker.class.getResourceAsStream("mirrormaker.properties")) {
            file.load(in);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Map<String, String> settings = new HashMap<>();
        file.stringPropertyNames().forEach(name -> settings.put(name, file.getProperty(name)));
        return settings;
    }
}
