package io.twinlog.agent;

import io.twinlog.core.Refusal;
import java.util.Map;

/**
 * Whether leaders push records to their own followers, which shortens each of a write's two local replications. Both sides
 * are off, since that replaces a part of Kafka's replication, and nobody but its author has tried to break it. Turn a side on
 * once it has won on your machines. See journal/push.md for what each gains.
 *
 * @param window how many pushes may be under way to one follower
 * @param perSecond the most pushes that a leader sends to all of its followers. Fewer cost less CPU, and delay writes more
 */
public record PushSettings(boolean standby, boolean writer, int window, int perSecond) {
    static final String STANDBY = "push.standby";
    static final String WRITER = "push.writer";
    static final String WINDOW = "push.window";
    static final String RATE = "push.per.second";

    public static final PushSettings OFF = of("", Map.of());

    static PushSettings of(String file, Map<String, String> settings) {
        return new PushSettings(
                isOn(file, STANDBY, settings),
                isOn(file, WRITER, settings),
                number(file, WINDOW, settings.getOrDefault(WINDOW, "3"), 1, 8),
                number(file, RATE, settings.getOrDefault(RATE, "2000"), 500, 100_000));
    }

    private static boolean isOn(String file, String name, Map<String, String> settings) {
        String value = settings.getOrDefault(name, "false");
        if (!value.matches("true|false")) {
            throw new Refusal("The settings file %s has '%s' for %s; give true or false.".formatted(file, value, name));
        }
        return Boolean.parseBoolean(value);
    }

    private static int number(String file, String name, String value, int least, int most) {
        if (!value.matches("[0-9]{1,9}") || Integer.parseInt(value) < least || Integer.parseInt(value) > most) {
            throw new Refusal("The settings file %s has '%s' for %s; give a whole number from %d to %d."
                    .formatted(file, value, name, least, most));
        }
        return Integer.parseInt(value);
    }
}
