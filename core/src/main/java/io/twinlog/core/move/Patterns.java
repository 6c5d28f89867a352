package io.twinlog.core.move;

import io.twinlog.core.link.NameFilter;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Two links' patterns of one kind, before and after some names have gone from one to the other. Lists of inclusions and
 * exclusions cannot express every such change, so the result is tried on the known names, and on a sample of each pattern.
 */
final class Patterns {
    private static final String ANY = ".*";

    private final NameFilter source;
    private final NameFilter target;
    private final NameFilter moving;
    private final Set<String> names;

    /** @param given the patterns of the names that move */
    Patterns(NameFilter source, NameFilter target, List<String> given, Collection<String> known) {
        this.source = source;
        this.target = target;
        moving = new NameFilter(given.contains(ANY) ? source.include() : given, List.of());
        names = new TreeSet<>(known);
        Stream.of(source, target, moving).flatMap(NameFilter::samples).forEach(names::add);
    }

    private boolean moves(String name) {
        return source.matches(name) && moving.matches(name);
    }

    private boolean isTargets(String name) {
        return target.matches(name) || moves(name);
    }

    NameFilter sourceAfter() {
        List<String> include = source.include().stream()
                .filter(pattern -> !moving.include().contains(pattern))
                .toList();
        NameFilter rest = new NameFilter(include, source.exclude());
        Stream<String> added = moving.include().stream()
                .filter(pattern -> !source.include().contains(pattern) || anyMatch(pattern, rest::matches));
        return include.isEmpty() ? NameFilter.NONE : new NameFilter(include, joined(source.exclude(), added));
    }

    /** @param elsewhere the patterns of other links, whose exclusion the target inherits only where it needs that */
    NameFilter targetAfter(Collection<String> elsewhere) {
        if (moving.include().isEmpty()) {
            return target;
        }
        List<String> all = joined(target.include(), moving.include().stream());
        NameFilter included = new NameFilter(all.contains(ANY) ? List.of(ANY) : all, List.of());
        List<String> exclude = joined(target.exclude(), source.exclude().stream()).stream()
                .filter(pattern -> !anyMatch(pattern, this::isTargets))
                .filter(pattern -> !elsewhere.contains(pattern) || anyMatch(pattern, included::matches))
                .toList();
        return new NameFilter(included.include(), exclude);
    }

    /** A name that those patterns would give to the wrong link. */
    Optional<String> misplaced(NameFilter sourceAfter, NameFilter targetAfter) {
        return names.stream()
                .filter(name -> sourceAfter.matches(name) != (source.matches(name) && !moves(name))
                        || targetAfter.matches(name) != isTargets(name))
                .findFirst();
    }

    /** Whether the target has the names already, as when a command is repeated. */
    boolean isDone() {
        return names.stream().noneMatch(this::moves)
                && moving.include().stream()
                        .allMatch(pattern -> target.include().contains(pattern) || anyMatch(pattern, target::matches));
    }

    private boolean anyMatch(String pattern, Predicate<String> test) {
        NameFilter one = new NameFilter(List.of(pattern), List.of());
        return names.stream().anyMatch(name -> one.matches(name) && test.test(name));
    }

    private static List<String> joined(List<String> first, Stream<String> more) {
        return Stream.concat(first.stream(), more).distinct().toList();
    }
}
