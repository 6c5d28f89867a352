package io.twinlog.cli;

import java.util.List;
import java.util.Locale;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Words and tables for people. */
public final class Text {
    static final String UNKNOWN = "unknown";

    private Text() {}

    /** Names come from clients, and must not be able to steer the operator's terminal. */
    static String printable(String text) {
        return text.replaceAll("[\\p{Cc}&&[^\\n\\t]]", "?");
    }

    public static String number(@Nullable Long value) {
        return value == null ? UNKNOWN : String.format(Locale.ROOT, "%,d", value);
    }

    public static String count(long count, String noun) {
        return number(count) + " " + noun + (count == 1 ? "" : "s");
    }

    public static String time(@Nullable Long milliseconds) {
        if (milliseconds == null) {
            return UNKNOWN;
        }
        if (milliseconds < 1000) {
            return milliseconds + " ms";
        }
        if (milliseconds < 120_000) {
            return String.format(Locale.ROOT, "%.1f s", milliseconds / 1000.0);
        }
        long minutes = milliseconds / 60_000;
        return minutes < 120 ? minutes + " min" : minutes / 60 + " h";
    }

    /** Aligned columns for the first {@code limit} items, then how many were left out. Empty for no items. */
    public static <T> String table(List<T> items, int limit, Function<T, List<?>> row, String... headings) {
        if (items.isEmpty()) {
            return "";
        }
        List<List<?>> rows = items.stream().limit(limit).map(row).collect(Collectors.toList());
        rows.add(0, List.of(headings));
        int[] widths = new int[headings.length];
        for (List<?> cells : rows) {
            for (int i = 0; i < widths.length; i++) {
                widths[i] = Math.max(widths[i], cells.get(i).toString().length());
            }
        }
        StringBuilder table = new StringBuilder();
        for (List<?> cells : rows) {
            StringBuilder line = new StringBuilder();
            for (int i = 0; i < widths.length; i++) {
                line.append(String.format("  %-" + widths[i] + "s", cells.get(i)));
            }
            table.append(line.toString().stripTrailing()).append('\n');
        }
        return table + more(items.size() - limit);
    }

    static String more(int leftOut) {
        return leftOut > 0 ? "  and " + number((long) leftOut) + " more (--json lists all)\n" : "";
    }

    /** The first few names in a sentence. */
    public static String some(List<String> names, int limit) {
        String first = names.stream().limit(limit).collect(Collectors.joining(", "));
        return names.size() > limit ? first + " and " + (names.size() - limit) + " more" : first;
    }
}
