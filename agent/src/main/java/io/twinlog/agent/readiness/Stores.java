package io.twinlog.agent.readiness;

import java.io.File;
import java.security.KeyStore;
import java.security.KeyStoreException;
import java.security.cert.Certificate;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;
import org.jspecify.annotations.Nullable;

/** Reads key stores and trust stores as Kafka does, and again only when a file or a setting has changed. */
final class Stores {
    private static final ConfigDef TLS = new ConfigDef().withClientSslSupport();
    private static final int MAX_REMEMBERED = 100;

    private final Map<List<Object>, Contents> read = new ConcurrentHashMap<>();

    /** Both are empty if Kafka cannot read the stores, which the next connection then reports. */
    record Contents(List<Certificate> presented, List<Certificate> trusted) {}

    Contents of(Map<String, ?> settings) {
        Map<String, Object> tls = ofTls(settings);
        if (read.size() > MAX_REMEMBERED) {
            read.clear();
        }
        return read.computeIfAbsent(
                List.of(
                        tls,
                        modified(tls.get(SslConfigs.SSL_KEYSTORE_LOCATION_CONFIG)),
                        modified(tls.get(SslConfigs.SSL_TRUSTSTORE_LOCATION_CONFIG))),
                key -> load(tls));
    }

    private static Map<String, Object> ofTls(Map<String, ?> settings) {
        Map<String, Object> tls = new HashMap<>(settings);
        tls.keySet().retainAll(TLS.names());
        return tls;
    }

    static DefaultSslEngineFactory open(Map<String, ?> settings) {
        DefaultSslEngineFactory kafka = new DefaultSslEngineFactory();
        kafka.configure(TLS.parse(ofTls(settings)));
        return kafka;
    }

    private static long modified(@Nullable Object location) {
        return location == null ? 0 : new File(location.toString()).lastModified();
    }

    private static Contents load(Map<String, Object> tls) {
        try (DefaultSslEngineFactory kafka = open(tls)) {
            return new Contents(certificates(kafka.keystore(), true), certificates(kafka.truststore(), false));
        } catch (KafkaException | KeyStoreException e) {
            return new Contents(List.of(), List.of());
        }
    }

    private static List<Certificate> certificates(@Nullable KeyStore store, boolean ofKeys) throws KeyStoreException {
        List<Certificate> found = new ArrayList<>();
        if (store != null) {
            for (String alias : Collections.list(store.aliases())) {
                Certificate[] chain = store.getCertificateChain(alias);
                if (ofKeys && chain != null) {
                    Collections.addAll(found, chain);
                } else if (!ofKeys && store.getCertificate(alias) != null) {
                    found.add(store.getCertificate(alias));
                }
            }
        }
        return found;
    }
}
