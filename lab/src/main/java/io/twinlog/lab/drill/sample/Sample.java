package io.twinlog.lab.drill.sample;

import java.util.Map;
import java.util.TreeMap;

/** By how much some counters grew in a short time. Those that did not grow are left out. */
public record Sample(long fromUs, long untilUs, Map<String, Long> grown) {
    /** What follows this in a counter's name tells apart the processes or threads that add to it. */
    static final String OF = "#";

    /** A new counter has started from zero. One that fell counts for nothing. */
    static Sample between(long fromUs, Map<String, Long> before, long untilUs, Map<String, Long> after) {
        Map<String, Long> grown = new TreeMap<>();
        after.forEach((name, value) -> {
            long earlier = before.getOrDefault(name, 0L);
            long more = value - earlier;
            if (more > 0) {
                grown.merge(name.split(OF, 2)[0], more, Long::sum);
            }
        });
        return new Sample(fromUs, untilUs, grown);
    }
}
