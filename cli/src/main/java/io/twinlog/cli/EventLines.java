package io.twinlog.cli;

import io.twinlog.core.report.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** A history for people. Each broker reports its own part of a loss, and that would bury the flips. */
public final class EventLines {
    private static final Pattern EXTENT = Pattern.compile(", in [0-9,]+ partitions?\\.$");

    private EventLines() {}

    /** Joins neighbours that tell of the same loss in different partitions. */
    public static List<Event> of(List<Event> events) {
        List<Event> lines = new ArrayList<>();
        for (Event event : events) {
            int last = lines.size() - 1;
            if (last >= 0 && isPartOf(lines.get(last), event)) {
                lines.set(last, joined(lines.get(last), event));
            } else {
                lines.add(event);
            }
        }
        return lines;
    }

    private static boolean isPartOf(Event line, Event event) {
        return EXTENT.matcher(event.summary()).find()
                && event.timeMs() - line.timeMs() < TimeUnit.MINUTES.toMillis(1)
                && line.link().equals(event.link())
                && line.generation() == event.generation()
                && withoutExtent(line).equals(withoutExtent(event));
    }

    private static Event joined(Event line, Event event) {
        var ranges =
                Stream.concat(line.ranges().stream(), event.ranges().stream()).toList();
        long partitions = ranges.stream()
                .map(range -> range.topic() + "/" + range.partition())
                .distinct()
                .count();
        String summary = withoutExtent(line) + ", in " + Text.count(partitions, "partition") + ".";
        return new Event(line.id(), line.timeMs(), line.link(), line.generation(), line.kind(), summary, ranges, null);
    }

    private static String withoutExtent(Event event) {
        return EXTENT.matcher(event.summary()).replaceFirst("");
    }
}
