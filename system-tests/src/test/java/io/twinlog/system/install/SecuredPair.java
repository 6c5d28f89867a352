package io.twinlog.system.install;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.twinlog.client.SettingsFile;
import io.twinlog.lab.sandbox.Sandbox;
import io.twinlog.lab.sandbox.Security;
import java.io.IOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.clients.producer.ProducerRecord;
import org.awaitility.core.ThrowingRunnable;

/** A secured sandbox whose nodes' settings change while one topic is mirrored. */
final class SecuredPair {
    static final String TOPIC = "payments";

    /** What the topic should hold on both clusters. */
    final List<String> written = new ArrayList<>();

    private final Sandbox sandbox;
    private final Security security;
    private final Traffic traffic;

    SecuredPair(Sandbox sandbox) {
        this.sandbox = sandbox;
        security = sandbox.security();
        traffic = new Traffic(sandbox);
    }

    Map<String, String> certificateLogin(String prefix, String key) {
        Map<String, String> settings = new HashMap<>(security.certificates().presenting(prefix, key));
        settings.putAll(security.certificates().trusting(prefix, Security.CLUSTERS));
        settings.put(prefix + "security.protocol", "SSL");
        return settings;
    }

    void mirrors(String writer, String value) throws Exception {
        write(writer, value);
        written.add(value);
        String standby = sandbox.cluster(Sandbox.other(writer)).direct();
        eventually(() -> assertThat(traffic.values(standby, TOPIC)).isEqualTo(written));
    }

    void write(String writer, String value) throws Exception {
        try (var producer = traffic.producer(sandbox.cluster(writer).clients(), Map.of())) {
            producer.send(new ProducerRecord<>(TOPIC, value)).get();
        }
    }

    void changeNodeSettings(String cluster, Map<String, String> changes) {
        sandbox.cluster(cluster).brokers().forEach(node -> change(Path.of(node.dir(), "twinlog.properties"), changes));
    }

    static void change(Path file, Map<String, String> changes) {
        Properties settings = new Properties();
        settings.putAll(SettingsFile.read(file));
        settings.putAll(changes);
        Path draft = Path.of(file + ".new");
        try {
            try (Writer out = Files.newBufferedWriter(draft)) {
                settings.store(out, null);
            }
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        } catch (IOException e) {
            throw new AssertionError(e);
        }
    }

    static void eventually(ThrowingRunnable assertion) {
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().untilAsserted(assertion);
    }
}
