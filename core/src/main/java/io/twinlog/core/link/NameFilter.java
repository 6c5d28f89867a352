package io.twinlog.core.link;

import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import io.twinlog.core.Refusal;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Selects the names that match one include pattern and no exclude pattern, in full. Patterns are RE2. */
public record NameFilter(List<String> include, List<String> exclude) {
    private static final int MAX_COMPILED = 10_000;
    private static final Map<String, Pattern> COMPILED = new ConcurrentHashMap<>();
    public static final NameFilter ALL = new NameFilter(List.of(".*"), List.of());
    public static final NameFilter NONE = new NameFilter(List.of(), List.of());

    public NameFilter {
        include = List.copyOf(include);
        exclude = List.copyOf(exclude);
        include.forEach(NameFilter::compile);
        exclude.forEach(NameFilter::compile);
    }

    public boolean matches(String name) {
        return any(include, name) && !any(exclude, name);
    }

    /** Whether the patterns' text alone shows that the other selects every name that this does. */
    public boolean isWithin(NameFilter other) {
        Set<String> theirs = alternatives(other.include);
        return (theirs.contains(".*") || theirs.containsAll(alternatives(include)))
                && alternatives(exclude).containsAll(alternatives(other.exclude));
    }

    /** A name made from each pattern, which shows how literals, prefixes and suffixes overlap. */
    public Stream<String> samples() {
        return alternatives(Stream.concat(include.stream(), exclude.stream()).toList()).stream()
                .map(pattern -> pattern.replace(".*", "x").replace(".+", "x").replace("\\", ""));
    }

    /** Only a pattern without groups, classes or quoting is split, since a bar there may mean something else. */
    private static Set<String> alternatives(List<String> patterns) {
        return patterns.stream()
                .flatMap(pattern -> Stream.of("(", "[", "\\|", "\\Q").anyMatch(pattern::contains)
                        ? Stream.of(pattern)
                        : Stream.of(pattern.split("\\|", -1)))
                .collect(Collectors.toSet());
    }

    private static boolean any(List<String> patterns, String name) {
        for (String pattern : patterns) {
            if (pattern.equals(".*") || compile(pattern).matches(name)) {
                return true;
            }
        }
        return false;
    }

    private static Pattern compile(String pattern) {
        if (COMPILED.size() > MAX_COMPILED) {
            COMPILED.clear();
        }
        try {
            return COMPILED.computeIfAbsent(pattern, Pattern::compile);
        } catch (PatternSyntaxException e) {
            throw new Refusal("The pattern '" + pattern + "' is not a regular expression (" + e.getDescription()
                    + "); write 'orders.*' for every name that starts with 'orders'.");
        }
    }
}
