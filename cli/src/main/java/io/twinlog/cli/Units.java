package io.twinlog.cli;

import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.ITypeConverter;
import picocli.CommandLine.TypeConversionException;

/** Reads quantities as people type them. */
final class Units {
    private static final Pattern QUANTITY = Pattern.compile("([0-9]{1,12}(?:\\.[0-9]+)?) ?([a-z]*)");
    private static final Map<String, Long> MILLISECONDS =
            Map.of("ms", 1L, "", 1000L, "s", 1000L, "m", 60_000L, "h", 3_600_000L);
    private static final Map<String, Long> BYTES = Map.of("", 1L, "kb", 1000L, "mb", 1_000_000L, "gb", 1_000_000_000L);

    private static final Map<String, Long> JVM_BYTES = Map.of("k", 1L << 10, "m", 1L << 20, "g", 1L << 30);
    private static final long LEAST_HEAP_MIB = 16;

    private Units() {}

    /** A bare number is seconds. */
    static Duration duration(String text) {
        String expected = "a time above zero, such as 500ms, 10s or 2m";
        long milliseconds = parse(text, MILLISECONDS, expected);
        if (milliseconds == 0) {
            throw new TypeConversionException("'" + text + "' is not " + expected);
        }
        return Duration.ofMillis(milliseconds);
    }

    static final class Bytes implements ITypeConverter<Long> {
        @Override
        public Long convert(String text) {
            return parse(text, BYTES, "a number of bytes, such as 500KB or 20MB");
        }
    }

    /** Takes a size as other flags or as the JVM write it, and gives it as the JVM does. */
    static final class Heap implements ITypeConverter<String> {
        @Override
        public String convert(String text) {
            String expected = "a heap size, such as 768m, 400MB or 2g";
            Map<String, Long> units = new HashMap<>(BYTES);
            units.putAll(JVM_BYTES);
            long mib = parse(text, units, expected) >> 20;
            if (mib < LEAST_HEAP_MIB) {
                throw new TypeConversionException("'" + text + "' is not " + expected);
            }
            return mib + "m";
        }
    }

    private static long parse(String text, Map<String, Long> units, String expected) {
        Matcher quantity = QUANTITY.matcher(text.toLowerCase(Locale.ROOT));
        Long unit = quantity.matches() ? units.get(quantity.group(2)) : null;
        if (unit == null) {
            throw new TypeConversionException("'" + text + "' is not " + expected);
        }
        return Math.round(Double.parseDouble(quantity.group(1)) * unit);
    }
}
