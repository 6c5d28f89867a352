package io.twinlog.lab.drill.check;

import java.util.List;

/**
 * One broken promise.
 *
 * @param promise P1 to P6, or {@code progress}, {@code clients}, {@code resources} or {@code logs}
 * @param count how often the rule was broken
 * @param examples the first few cases, each naming its record or client
 */
public record Violation(String promise, String rule, long count, List<String> examples) {}
