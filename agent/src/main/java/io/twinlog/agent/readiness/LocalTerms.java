package io.twinlog.agent.readiness;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.readiness.SettingRule;
import io.twinlog.core.readiness.Terms;
import io.twinlog.core.sync.Digest;
import java.security.cert.Certificate;
import java.security.cert.X509Certificate;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.network.ListenerName;
import org.apache.kafka.common.security.auth.SecurityProtocol;
import org.jspecify.annotations.Nullable;

/** Reads this broker's {@link Terms} from its present settings. */
final class LocalTerms {
    private static final Pattern OF_LISTENER =
            Pattern.compile("(ssl|sasl|principal)\\..*|max\\.connections|max\\.connection\\.creation\\.rate");
    private static final Pattern PLAIN_USER = Pattern.compile("\\suser_([^\\s=\"]+)\\s*=");
    private static final String CLIENT_AUTH = "ssl.client.auth";
    private static final String MECHANISMS = "sasl.enabled.mechanisms";

    /** By the name of a setting. Matching Kafka's hundreds for each listener every second was an idle broker's largest cost. */
    private static final Map<String, Boolean> IS_COMPARED = new ConcurrentHashMap<>();

    private final Broker broker;
    private final Stores stores;
    private final Listeners listeners;

    LocalTerms(Broker broker, Stores stores) {
        this.broker = broker;
        this.stores = stores;
        listeners = new Listeners(broker);
    }

    Terms of(Link link) {
        KafkaConfig config = broker.server().config();
        Map<String, Integer> features = new TreeMap<>();
        broker.view().image().features().finalizedVersions().forEach((name, level) -> features.put(name, (int) level));
        Map<String, String> settings = compared(config.values());
        settings.keySet().removeIf(name -> OF_LISTENER.matcher(name).matches());
        if (!config.getString("authorizer.class.name").isBlank()) {
            Object allowed = config.originals().get(SettingRule.EVERYONE_ALLOWED);
            settings.put(SettingRule.EVERYONE_ALLOWED, String.valueOf(Boolean.parseBoolean(text(allowed))));
        }
        Map<String, Map<String, String>> byListener = new TreeMap<>();
        protocols().forEach((name, protocol) -> {
            if (!listeners.isInterBroker(name)) {
                byListener.put(name, ofListener(config, name, protocol));
            }
        });
        return new Terms(features, settings, byListener, listeners.following(link));
    }

    /** Of the listeners that this broker has registered. */
    Map<String, SecurityProtocol> protocols() {
        var registration = broker.view().image().cluster().broker(broker.brokerId());
        Map<String, SecurityProtocol> protocols = new TreeMap<>();
        if (registration != null) {
            registration.listeners().forEach((name, endpoint) -> protocols.put(name, endpoint.securityProtocol()));
        }
        return protocols;
    }

    Map<String, Object> settingsOf(String listener) {
        return broker.server().config().valuesWithPrefixOverride(new ListenerName(listener).configPrefix());
    }

    private Map<String, String> ofListener(KafkaConfig config, String name, SecurityProtocol protocol) {
        Map<String, Object> values = settingsOf(name);
        Map<String, String> terms = compared(values);
        boolean tls = protocol.name.endsWith("SSL");
        boolean sasl = protocol.name.startsWith("SASL");
        terms.keySet()
                .removeIf(key -> !OF_LISTENER.matcher(key).matches()
                        || (key.startsWith("ssl.") && !tls)
                        || (key.startsWith("sasl.") && !sasl));
        terms.put(SettingRule.PROTOCOL, protocol.name);
        if (sasl) {
            addMechanisms(terms, values);
            // With a login, only the listener's own setting asks for a certificate.
            Object own = config.originals().get(new ListenerName(name).configPrefix() + CLIENT_AUTH);
            terms.computeIfPresent(CLIENT_AUTH, (key, value) -> own == null ? "none" : value);
        }
        if (!terms.getOrDefault(CLIENT_AUTH, "none").equalsIgnoreCase("none")) {
            terms.put(
                    SettingRule.TRUSTED,
                    stores.of(values).trusted().stream()
                            .map(LocalTerms::identity)
                            .collect(Collectors.joining(",")));
        }
        return terms;
    }

    /** Each mechanism may have its own value of a login setting. */
    private static void addMechanisms(Map<String, String> terms, Map<String, Object> values) {
        List<String> shared = terms.keySet().stream()
                .filter(key -> key.startsWith("sasl.") && !key.equals(MECHANISMS))
                .toList();
        for (String mechanism : terms.getOrDefault(MECHANISMS, "").split(",", -1)) {
            String prefix = mechanism.toLowerCase(Locale.ROOT) + ".";
            for (String key : shared) {
                if ((!key.contains(".oauthbearer.") || mechanism.equals("OAUTHBEARER"))
                        && (!key.contains(".kerberos.") || mechanism.equals("GSSAPI"))) {
                    terms.put(prefix + key, text(values.getOrDefault(prefix + key, values.get(key))));
                }
            }
        }
        shared.forEach(terms::remove);
        if (values.get("plain.sasl.jaas.config") instanceof Password logins) {
            terms.put(
                    SettingRule.PLAIN_USERS,
                    PLAIN_USER
                            .matcher(logins.value().replaceAll("\"(\\\\.|[^\"\\\\])*+\"", ""))
                            .results()
                            .map(user -> user.group(1))
                            .collect(Collectors.joining(",")));
        }
    }

    /** A renewed authority keeps its key, and vouches for the same clients. */
    private static String identity(Certificate certificate) {
        String subject = certificate instanceof X509Certificate named
                ? named.getSubjectX500Principal().getName().replace(',', ' ')
                : "";
        String key =
                Base64.getEncoder().encodeToString(certificate.getPublicKey().getEncoded());
        return subject + " (key " + Digest.of(key).substring(0, 8) + ")";
    }

    private static Map<String, String> compared(Map<String, ?> values) {
        Map<String, String> compared = new TreeMap<>();
        values.forEach((name, value) -> {
            if (IS_COMPARED.computeIfAbsent(name, first -> SettingRule.of(first).isPresent())) {
                compared.put(name, text(value));
            }
        });
        return compared;
    }

    private static String text(@Nullable Object value) {
        if (value instanceof List<?> list) {
            return list.stream().map(LocalTerms::text).collect(Collectors.joining(","));
        }
        return value instanceof Class<?> type
                ? type.getName()
                : Objects.toString(value, "").trim();
    }
}
