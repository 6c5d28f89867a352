package io.twinlog.client;

import io.twinlog.core.Refusal;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.Properties;
import java.util.TreeMap;

/** Reads a properties file as people save it: with a byte-order mark, CRLF or spaces after a value. */
public final class SettingsFile {
    private SettingsFile() {}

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
