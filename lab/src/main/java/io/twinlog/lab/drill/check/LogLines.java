package io.twinlog.lab.drill.check;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.Optional;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads a node's log in Kafka's default layout. */
public final class LogLines {
    static final String TIME = "^\\[([-\\d]+ [:\\d]+,\\d+)\\] ";
    static final DateTimeFormatter TIME_FORMAT = DateTimeFormatter.ofPattern("yyyy-MM-dd HH:mm:ss,SSS");

    private static final Pattern STAMP = Pattern.compile(TIME);

    private LogLines() {}

    public static Stream<String> of(Path log) {
        try {
            return Files.lines(log, StandardCharsets.ISO_8859_1);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** A sandbox's nodes log in this machine's time zone. */
    public static Optional<Long> timeUs(String line) {
        return STAMP.matcher(line)
                .results()
                .findFirst()
                .map(stamp -> LocalDateTime.parse(stamp.group(1), TIME_FORMAT).atZone(ZoneId.systemDefault()))
                .map(time -> time.toInstant().toEpochMilli() * 1_000);
    }
}
