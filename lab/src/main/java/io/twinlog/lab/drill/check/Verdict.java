package io.twinlog.lab.drill.check;

import io.twinlog.lab.drill.plan.SecondLink;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The checker's answer.
 *
 * @param figures the worst value of each figure that the run had occasion to measure
 */
public record Verdict(
        List<Violation> violations, Map<String, Number> figures, List<FlipFigures> flips, List<Period> periods) {
    public Verdict(List<Violation> violations, Map<String, Number> figures, List<FlipFigures> flips) {
        this(violations, figures, flips, List.of());
    }

    /** With those of the second link, each under its name. */
    public Verdict andSecond(Verdict second) {
        Map<String, Number> named = new LinkedHashMap<>();
        second.figures.forEach((name, value) -> named.put(SecondLink.NAME + "_" + name, value));
        List<Violation> broken = second.violations.stream()
                .map(one -> new Violation(
                        one.promise(),
                        one.rule(),
                        one.count(),
                        one.examples().stream()
                                .map(text -> "In the second link, " + text)
                                .toList()))
                .toList();
        return and(new Verdict(broken, named, List.of()));
    }

    /** With the violations and figures of a further check. */
    public Verdict and(Verdict more) {
        Map<String, Number> all = new LinkedHashMap<>(figures);
        all.putAll(more.figures);
        return new Verdict(
                Stream.concat(violations.stream(), more.violations.stream()).toList(), all, flips, periods);
    }
}
