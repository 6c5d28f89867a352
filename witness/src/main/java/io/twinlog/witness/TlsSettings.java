package io.twinlog.witness;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyStore;
import java.security.MessageDigest;
import java.security.cert.X509Certificate;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManagerFactory;
import org.apache.kafka.common.config.ConfigDef;
import org.apache.kafka.common.config.SslConfigs;
import org.apache.kafka.common.errors.InvalidConfigurationException;
import org.apache.kafka.common.security.ssl.DefaultSslEngineFactory;

/** One end's identity and trust for mutual TLS, under the setting names that Kafka uses. */
public final class TlsSettings {
    private static final String KEY_STORE = "ssl.keystore.location";
    private static final String KEY_STORE_PASSWORD = "ssl.keystore.password";
    private static final String KEY_PASSWORD = "ssl.key.password";
    private static final String TRUST_STORE = "ssl.truststore.location";
    private static final String TRUST_STORE_PASSWORD = "ssl.truststore.password";

    private static final String KEY_STORE_TYPE = "ssl.keystore.type";
    private static final String TRUST_STORE_TYPE = "ssl.truststore.type";

    /** librdkafka's name. Kafka's own settings take a key in a file of its own only through a config provider. */
    private static final String KEY = "ssl.key.location";

    private static final String PEM = "PEM";

    /** Every setting that is read. */
    public static final List<String> NAMES = List.of(
            KEY_STORE,
            KEY_STORE_TYPE,
            KEY_STORE_PASSWORD,
            KEY,
            KEY_PASSWORD,
            TRUST_STORE,
            TRUST_STORE_TYPE,
            TRUST_STORE_PASSWORD);

    /** Every setting that the witness itself reads. */
    public static final List<String> SERVER_NAMES = Stream.concat(
                    NAMES.stream(), Stream.of(Admission.SUBJECTS, WitnessServer.METRICS_LISTEN))
            .toList();

    private final Map<String, String> settings;

    private TlsSettings(Map<String, String> settings) {
        this.settings = Map.copyOf(settings);
    }

    /** Empty if the settings name no store. One store alone is refused: TLS is always mutual. */
    static Optional<TlsSettings> from(Map<String, String> settings) {
        boolean identity = settings.containsKey(KEY_STORE);
        if (identity != settings.containsKey(TRUST_STORE)) {
            throw new Refusal("TLS to the witness is mutual; set both " + KEY_STORE + " and " + TRUST_STORE + ".");
        }
        return identity ? Optional.of(new TlsSettings(settings)) : Optional.empty();
    }

    /** Changes whenever a store or a password does, whatever the files' times say. */
    String fingerprint() throws IOException, GeneralSecurityException {
        MessageDigest digest = MessageDigest.getInstance("SHA-256");
        for (String file : List.of(KEY_STORE, KEY, TRUST_STORE)) {
            if (settings.containsKey(file)) {
                digest.update(Files.readAllBytes(Path.of(settings.get(file))));
            }
        }
        return HexFormat.of().formatHex(digest.digest()) + settings.hashCode();
    }

    SSLContext context() throws IOException, GeneralSecurityException {
        KeyManagerFactory keys = KeyManagerFactory.getInstance(KeyManagerFactory.getDefaultAlgorithm());
        keys.init(keyStore(), password(settings.containsKey(KEY_PASSWORD) ? KEY_PASSWORD : KEY_STORE_PASSWORD));
        TrustManagerFactory trust = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
        trust.init(trustStore());
        SSLContext context = SSLContext.getInstance("TLS");
        context.init(keys.getKeyManagers(), trust.getTrustManagers(), null);
        return context;
    }

    Admission admission() throws IOException, GeneralSecurityException {
        KeyStore store = trustStore();
        Set<X509Certificate> trusted = new HashSet<>();
        for (String alias : Collections.list(store.aliases())) {
            if (store.getCertificate(alias) instanceof X509Certificate certificate) {
                trusted.add(certificate);
            }
        }
        return Admission.of(settings.get(Admission.SUBJECTS), trusted);
    }

    /** The same settings as Kafka's client takes them. */
    public static Map<String, String> forKafka(Map<String, String> settings) {
        Map<String, String> kafka = new HashMap<>(settings);
        if (kafka.containsKey(KEY) && kafka.containsKey(KEY_STORE)) {
            try {
                kafka.put(SslConfigs.SSL_KEYSTORE_KEY_CONFIG, Files.readString(Path.of(kafka.remove(KEY))));
                kafka.put(
                        SslConfigs.SSL_KEYSTORE_CERTIFICATE_CHAIN_CONFIG,
                        Files.readString(Path.of(kafka.remove(KEY_STORE))));
            } catch (IOException e) {
                throw new InvalidConfigurationException(e.toString());
            }
        }
        return kafka;
    }

    private KeyStore keyStore() throws IOException, GeneralSecurityException {
        return PEM.equals(settings.get(KEY_STORE_TYPE))
                ? pem("ssl.key", DefaultSslEngineFactory::keystore)
                : load(KEY_STORE, KEY_STORE_PASSWORD);
    }

    private KeyStore trustStore() throws IOException, GeneralSecurityException {
        return PEM.equals(settings.get(TRUST_STORE_TYPE))
                ? pem("ssl.trust", DefaultSslEngineFactory::truststore)
                : load(TRUST_STORE, TRUST_STORE_PASSWORD);
    }

    private KeyStore pem(String prefix, Function<DefaultSslEngineFactory, KeyStore> store) {
        Map<String, String> own = forKafka(settings);
        own.keySet().removeIf(name -> !name.startsWith(prefix));
        try (DefaultSslEngineFactory kafka = new DefaultSslEngineFactory()) {
            kafka.configure(new ConfigDef().withClientSslSupport().parse(own));
            return store.apply(kafka);
        }
    }

    private KeyStore load(String location, String password) throws IOException, GeneralSecurityException {
        return KeyStore.getInstance(Path.of(settings.get(location)).toFile(), password(password));
    }

    private char[] password(String name) {
        return settings.getOrDefault(name, "").toCharArray();
    }
}
