package io.twinlog.lab.drill.check;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Collects broken rules from several threads, keeping a few examples of each. */
final class Findings {
    private static final int EXAMPLES = 8;

    private final Map<Rule, Long> counts = new EnumMap<>(Rule.class);
    private final Map<Rule, List<String>> examples = new EnumMap<>(Rule.class);

    synchronized void add(Rule rule, String example) {
        if (counts.merge(rule, 1L, Long::sum) <= EXAMPLES) {
            examples.computeIfAbsent(rule, r -> new ArrayList<>()).add(example);
        }
    }

    synchronized List<Violation> violations() {
        return examples.entrySet().stream()
                .map(e -> new Violation(
                        e.getKey().promise(),
                        e.getKey().toString(),
                        counts.getOrDefault(e.getKey(), 0L),
                        List.copyOf(e.getValue())))
                .toList();
    }
}
