package io.twinlog.lab.drill.check;

import java.util.List;
import java.util.Map;

/**
 * The checker's answer.
 *
 * @param figures the worst value of each figure that the run had occasion to measure
 */
public record Verdict(List<Violation> violations, Map<String, Number> figures, List<FlipFigures> flips) {}
