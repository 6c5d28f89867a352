package io.twinlog.client;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** How to secure connections to one listener. Each connection asks anew, and so picks up rotated credentials. */
@FunctionalInterface
public interface Dialer {
    ChannelBuilder channelBuilder();

    /** From a Kafka client's settings. */
    static Dialer of(Supplier<? extends Map<?, ?>> settings) {
        return () -> {
            Map<Object, Object> all = new HashMap<>(settings.get());
            all.putIfAbsent(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, "unused:1");
            return ClientUtils.createChannelBuilder(
                    new AdminClientConfig(all, false) {}, Time.SYSTEM, new LogContext());
        };
    }
}
