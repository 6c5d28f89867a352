package io.twinlog.client;

import io.twinlog.core.Refusal;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Supplier;
import org.apache.kafka.clients.ClientUtils;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.network.ChannelBuilder;
import org.apache.kafka.common.security.JaasContext;
import org.apache.kafka.common.utils.Time;
import org.apache.kafka.common.utils.internals.LogContext;

/** How to secure connections to one listener. Each connection asks anew, and so picks up rotated credentials. */
@FunctionalInterface
public interface Dialer {
    ChannelBuilder channelBuilder();

    /** Those of the next connection. */
    default Credentials credentials() {
        return Credentials.UNCHANGING;
    }

    /** From a Kafka client's settings. */
    static Dialer of(Supplier<? extends Map<?, ?>> settings) {
        AtomicReference<ChannelBuilder> lastClosed = new AtomicReference<>();
        Credentials.Versions versions = new Credentials.Versions();
        return new Dialer() {
            @Override
            public ChannelBuilder channelBuilder() {
                Map<Object, Object> all = new HashMap<>(settings.get());
                all.putIfAbsent(AdminClientConfig.BOOTSTRAP_SERVERS_CONFIG, "unused:1");
                AdminClientConfig config = new AdminClientConfig(all, false) {};
                checkLogin(config);
                versions.resolved(config.originals());
                return new KeptLogin(
                        ClientUtils.createChannelBuilder(config, Time.SYSTEM, new LogContext()), lastClosed);
            }

            @Override
            public Credentials credentials() {
                return versions.of(settings.get());
            }
        };
    }

    private static boolean hasLoginFile(AdminClientConfig config) {
        try {
            JaasContext.loadClientContext(config.values());
            return true;
        } catch (IllegalArgumentException | SecurityException e) {
            return false;
        }
    }

    /** Kafka's message for a misquoted login repeats parts of the password, and would reach logs and {@code status}. */
    private static void checkLogin(AdminClientConfig config) {
        if (config.getString(AdminClientConfig.SECURITY_PROTOCOL_CONFIG)
                .toUpperCase(Locale.ROOT)
                .startsWith("SASL")) {
            String mechanism = config.getString(SaslConfigs.SASL_MECHANISM);
            if (!mechanism.equals(mechanism.toUpperCase(Locale.ROOT))) {
                throw new Refusal("The setting sasl.mechanism must be in capitals; write "
                        + mechanism.toUpperCase(Locale.ROOT) + ".");
            }
            if (config.getPassword(SaslConfigs.SASL_JAAS_CONFIG) == null && !hasLoginFile(config)) {
                throw new Refusal(
                        "The setting security.protocol asks for SASL, but there is no login; add sasl.jaas.config.");
            }
        }
        try {
            if (config.getPassword(SaslConfigs.SASL_JAAS_CONFIG) != null) {
                JaasContext.loadClientContext(config.values());
            }
        } catch (IllegalArgumentException | KafkaException e) {
            throw new Refusal("The setting sasl.jaas.config is not one allowed login module with its options;"
                    + " check its quotes and its final semicolon.");
        }
    }
}
