package io.twinlog.client;

import java.nio.channels.SelectionKey;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.kafka.common.memory.MemoryPool;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.network.ChannelMetadataRegistry;
import org.apache.kafka.common.network.KafkaChannel;

/**
 * A channel builder that stays open until the next one closes. Kafka forgets a login with its last builder, so each
 * attempt to reach a dead cluster would otherwise fetch a new OAuth token or Kerberos ticket.
 */
record KeptLogin(ChannelBuilder builder, AtomicReference<ChannelBuilder> lastClosed) implements ChannelBuilder {
    @Override
    public void configure(Map<String, ?> settings) {
        builder.configure(settings);
    }

    @Override
    public KafkaChannel buildChannel(
            String id, SelectionKey key, int maxReceiveSize, MemoryPool memory, ChannelMetadataRegistry registry) {
        return builder.buildChannel(id, key, maxReceiveSize, memory, registry);
    }

    @Override
    public void close() {
        ChannelBuilder earlier = lastClosed.getAndSet(builder);
        if (earlier != null && earlier != builder) {
            earlier.close();
        }
    }
}
