package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event;
import io.twinlog.lab.drill.record.Event.Refreshed;
import java.util.Map;
import java.util.function.Consumer;
import org.apache.kafka.common.ClusterResource;
import org.apache.kafka.common.ClusterResourceListener;
import org.apache.kafka.common.serialization.Deserializer;
import org.apache.kafka.common.serialization.Serializer;

/** Passes bytes through, and notes each metadata response, of which Kafka tells a client's codecs. */
record MetadataCounter(Client client, Consumer<Event> events)
        implements Serializer<byte[]>, Deserializer<byte[]>, ClusterResourceListener {
    @Override
    public void onUpdate(ClusterResource cluster) {
        // Kafka also calls this for a leader hint in a produce or fetch response.
        boolean hint = StackWalker.getInstance()
                .walk(frames -> frames.anyMatch(frame -> frame.getMethodName().equals("updatePartitionLeadership")));
        if (!hint && client.site().isEmpty()) {
            events.accept(new Refreshed(client, Clock.nowUs()));
        }
    }

    @Override
    public byte[] serialize(String topic, byte[] data) {
        return data;
    }

    @Override
    public byte[] deserialize(String topic, byte[] data) {
        return data;
    }

    @Override
    public void configure(Map<String, ?> settings, boolean isKey) {}

    @Override
    public void close() {}
}
