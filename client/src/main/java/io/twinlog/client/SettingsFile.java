package io.twinlog.client;

import io.twinlog.core.ErrorCode;
import io.twinlog.core.Refusal;
import io.twinlog.core.Spelling;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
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
        settings.forEach((key, value) -> {
            checkName(file, key, known, mayBeForeign);
            checkValue(file, key, value);
        });
        return settings;
    }

    private static void checkName(Path file, String key, Collection<String> known, Predicate<String> mayBeForeign) {
        String nearest = known.contains(key) ? key : Spelling.nearest(key, known);
        boolean close = Spelling.distance(key, nearest) <= MOST_SLIPS;
        if (nearest.equals(key) || (!close && mayBeForeign.test(key))) {
            return;
        }
        // What does not look like a name may be the rest of a password that was wrapped.
        throw new Refusal(
                ErrorCode.BAD_FILE,
                close || key.matches("[A-Za-z]+([._-][A-Za-z]+)*\\.[A-Za-z]+")
                        ? "The settings file %s has the unknown key '%s'; did you mean '%s'?"
                                .formatted(file, key, nearest)
                        : "The settings file %s has a line that is no setting; keep each on one line, as NAME=VALUE."
                                .formatted(file));
    }

    /** A password may hold anything. */
    private static void checkValue(Path file, String key, String value) {
        if (key.endsWith("password")) {
            return;
        }
        if (value.matches("\".*\"|'.*'")) {
            throw new Refusal(
                    ErrorCode.BAD_FILE,
                    "The settings file %s has quotes around the value of %s; remove them.".formatted(file, key));
        }
        if (value.replaceAll("\"[^\"]*\"", "").contains("\u00A0")) {
            throw new Refusal(
                    ErrorCode.BAD_FILE,
                    "The settings file %s has a no-break space in the value of %s; retype its spaces."
                            .formatted(file, key));
        }
    }

    /** Every setting of Kafka's clients, since people share one file among them. */
    public static Set<String> kafkaClientNames() {
        Set<String> names = new TreeSet<>(AdminClientConfig.configNames());
        names.addAll(ConsumerConfig.configNames());
        names.addAll(ProducerConfig.configNames());
        return names;
    }

    /** UTF-16 without a byte-order mark is valid UTF-8 too, and shows only by its zero bytes. */
    public static String text(Path file) throws IOException {
        String text = new String(Files.readAllBytes(file), StandardCharsets.UTF_8);
        if (text.contains("\0")) {
            throw new Refusal(
                    ErrorCode.BAD_FILE, "The file " + file + " is UTF-16, or not text at all; save it as UTF-8.");
        }
        return text.replace("\uFEFF", "");
    }

    public static Map<String, String> read(Path file) {
        Properties properties = new Properties();
        try {
            properties.load(new java.io.StringReader(text(file)));
        } catch (IOException | IllegalArgumentException e) {
            throw new Refusal(
                    ErrorCode.BAD_FILE,
                    "Cannot read the settings file " + file + " ("
                            + e.getClass().getSimpleName() + "); check its path, permissions and backslashes.");
        }
        properties.forEach((key, value) -> {
            if ((key + "" + value).contains("\uFFFD")) {
                throw new Refusal(
                        ErrorCode.BAD_FILE, "The settings file " + file + " is not UTF-8 text; save it as UTF-8.");
            }
            if (key.toString().contains("\u00A0")) {
                throw new Refusal(
                        ErrorCode.BAD_FILE,
                        "The settings file " + file
                                + " has a no-break space in or beside a setting's name; retype its spaces.");
            }
        });
        Map<String, String> settings = new TreeMap<>();
        properties
                .stringPropertyNames()
                .forEach(key -> settings.put(key, properties.getProperty(key).strip()));
        return settings;
    }
}
