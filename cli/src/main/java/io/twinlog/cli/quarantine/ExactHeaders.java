package io.twinlog.cli.quarantine;

import java.util.List;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.common.serialization.Serializer;

/**
 * Undoes what a Java agent, such as a tracer, does to a record's headers inside {@code send}. A copy is known by its content,
 * so a changed one would be written again. Kafka serializes on the sender's thread, and after any agent.
 */
final class ExactHeaders implements Serializer<byte[]> {
    private List<Header> wanted = List.of();

    /** Before each send. */
    void expect(Headers headers) {
        wanted = List.of(headers.toArray());
    }

    @Override
    public byte[] serialize(String topic, Headers headers, byte[] value) {
        List<Header> found = List.of(headers.toArray());
        // Those of a record that is sent again are read-only.
        if (!found.equals(wanted)) {
            found.forEach(header -> headers.remove(header.key()));
            wanted.forEach(headers::add);
        }
        return value;
    }

    @Override
    public byte[] serialize(String topic, byte[] value) {
        return value;
    }
}
