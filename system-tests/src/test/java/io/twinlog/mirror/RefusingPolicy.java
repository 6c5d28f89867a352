package io.twinlog.mirror;

import io.twinlog.lab.sandbox.Installation;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Set;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.server.policy.AlterConfigPolicy;
import org.apache.kafka.server.policy.CreateTopicPolicy;

/** An operator's policy that allows no topic but Kafka's own. */
public final class RefusingPolicy implements CreateTopicPolicy, AlterConfigPolicy {
    static final String REASON = "ask the platform team";

    /** Fills a folder with Kafka's jars and one that holds this class. */
    static Path beside(Path libs) throws IOException {
        try (Stream<Path> jars = Files.list(Installation.find().kafkaLibs())) {
            for (Path jar : jars.toList()) {
                Files.createSymbolicLink(libs.resolve(jar.getFileName()), jar.toAbsolutePath());
            }
        }
        String name = RefusingPolicy.class.getName().replace('.', '/') + ".class";
        try (var jar = new JarOutputStream(Files.newOutputStream(libs.resolve("policy.jar")));
                InputStream code = RefusingPolicy.class.getResourceAsStream("/" + name)) {
            jar.putNextEntry(new JarEntry(name));
            code.transferTo(jar);
        }
        return libs;
    }

    @Override
    public void validate(CreateTopicPolicy.RequestMetadata request) {
        check(request.topic());
    }

    private static void check(String topic) {
        if (!topic.matches("__(consumer_offsets|transaction_state)")) {
            throw new PolicyViolationException(REASON);
        }
    }

    @Override
    public void validate(AlterConfigPolicy.RequestMetadata request) {
        // That one setting opens a partition that a failover has left closed.
        if (!request.configs().keySet().equals(Set.of("unclean.leader.election.enable"))) {
            check(request.resource().name());
        }
    }

    @Override
    public void configure(Map<String, ?> settings) {}

    @Override
    public void close() {}
}
