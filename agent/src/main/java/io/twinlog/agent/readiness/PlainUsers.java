package io.twinlog.agent.readiness;

import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import javax.crypto.SecretKeyFactory;
import javax.crypto.spec.PBEKeySpec;
import org.apache.kafka.common.config.SaslConfigs;
import org.apache.kafka.common.config.types.Password;
import org.apache.kafka.common.security.JaasContext;

/** The users that a listener's JAAS setting lists for PLAIN, and hashes by which their passwords are compared. */
final class PlainUsers {
    private static final String USER = "user_";
    private static final int REMEMBERED = 100;

    /** As slow as a SCRAM key, and so short that it confirms no guess of a strong password. */
    private static final int ITERATIONS = 4096;

    private static final int BITS = 32;

    private final Map<Password, Map<String, String>> parsed = new ConcurrentHashMap<>();
    private final Map<List<Object>, Map<String, String>> hashed = new ConcurrentHashMap<>();

    /** @param settings a listener's */
    List<String> names(Map<String, Object> settings) {
        return List.copyOf(passwords(settings).keySet());
    }

    Map<String, String> hashes(Map<String, Object> settings, UUID link) {
        Map<String, String> passwords = passwords(settings);
        if (hashed.size() > REMEMBERED) {
            hashed.clear();
        }
        return hashed.computeIfAbsent(List.of(link, passwords), absent -> {
            Map<String, String> hashes = new TreeMap<>(passwords);
            hashes.replaceAll((user, password) -> hash(link + user, password));
            return hashes;
        });
    }

    private Map<String, String> passwords(Map<String, Object> settings) {
        if (parsed.size() > REMEMBERED) {
            parsed.clear();
        }
        return settings.get("plain." + SaslConfigs.SASL_JAAS_CONFIG) instanceof Password logins
                ? parsed.computeIfAbsent(logins, PlainUsers::parse)
                : Map.of();
    }

    private static Map<String, String> parse(Password logins) {
        Map<String, String> passwords = new TreeMap<>();
        try {
            JaasContext.loadClientContext(Map.of(SaslConfigs.SASL_JAAS_CONFIG, logins))
                    .configurationEntries()
                    .forEach(module -> module.getOptions().forEach((name, value) -> {
                        if (name.startsWith(USER)) {
                            passwords.put(name.substring(USER.length()), String.valueOf(value));
                        }
                    }));
        } catch (RuntimeException unusable) {
            // Kafka has not parsed it either, or the listener would not be up. The message may quote a password.
            return Map.of();
        }
        return passwords;
    }

    private static String hash(String salt, String password) {
        try {
            var key = new PBEKeySpec(password.toCharArray(), salt.getBytes(StandardCharsets.UTF_8), ITERATIONS, BITS);
            return HexFormat.of()
                    .formatHex(SecretKeyFactory.getInstance("PBKDF2WithHmacSHA256")
                            .generateSecret(key)
                            .getEncoded());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException(e);
        }
    }
}
