package io.twinlog.client;

import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collection;
import java.util.Map;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.apache.kafka.clients.admin.AdminClientConfig;
import org.apache.kafka.clients.consumer.ConsumerConfig;
import org.apache.kafka.clients.producer.ProducerConfig;

/** Reads a properties file as people save it: with a byte-order mark, CRLF or spaces after a value. */
public final class SettingsFile {
    private static final int MOST_SLIPS = 2;

    private SettingsFile() {}

    /**
     * Reads a file and refuses a misspelt setting.
     *
     * @param mayBeForeign where a name unlike any known one is allowed, since it may be a plug-in's
     */
    public static Map<String, String> checked(Path file, Collection<String> known, Predicate<String> mayBeForeign) {
        Map<String, String> settings = read(file);
        for (String key : settings.keySet()) {
            String nearest = known.contains(key) ? key : Spelling.nearest(key, known);
            if (!nearest.equals(key) && (Spelling.distance(key, nearest) <= MOST_SLIPS || !mayBeForeign.test(key))) {
                throw new Refusal("The settings file %s has the unknown key '%s'; did you mean '%s'?"
                        .formatted(file, key, nearest));
            }
        }
        return settings;
    }

    /** Every setting of Kafka's clients, since people share one file among them. */
    public static Set<String> kafkaClientNames() {
        Set<String> names = new TreeSet<>(AdminClientConfig.configNames());
        names.addAll(ConsumerConfig.configNames());
        names.addAll(ProducerConfig.configNames());
        return names;
    }

    public static Map<String, String> read(Path file) {
        Properties properties = new Properties();
        try {
            properties.load(new java.io.StringReader(Files.readString(file).replace("\uFEFF", "")));
        } catch (java.nio.charset.CharacterCodingException e) {
            throw new Refusal("The settings file " + file + " is not UTF-8 text; save it as UTF-8.");
        } catch (IOException | IllegalArgumentException e) {
            throw new Refusal("Cannot read the settings file " + file + " ("
                    + e.getClass().getSimpleName() + "); check its path, permissions and backslashes.");
        }
        Map<String, String> settings = new TreeMap<>();
        properties
                .stringPropertyNames()
                .forEach(key -> settings.put(key, properties.getProperty(key).strip()));
        return settings;
    }
}
