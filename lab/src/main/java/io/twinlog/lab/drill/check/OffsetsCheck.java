package io.twinlog.lab.drill.check;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;

/** P3: once the load has stopped, the standby holds each group's offsets as the writer does. */
public final class OffsetsCheck {
    private OffsetsCheck() {}

    /** The maps are keyed by group and partition. */
    public static Verdict judge(Map<String, Long> east, Map<String, Long> west) {
        Findings findings = new Findings();
        Stream.concat(east.keySet().stream(), west.keySet().stream())
                .distinct()
                .sorted()
                .filter(key -> !Objects.equals(east.get(key), west.get(key)))
                .forEach(key -> findings.add(
                        Rule.OFFSETS_EQUAL,
                        key + " is at " + east.get(key) + " on east and at " + west.get(key) + " on west"));
        return new Verdict(findings.violations(), Map.of("offsets_compared", east.size()), List.of());
    }
}
