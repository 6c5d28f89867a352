package io.twinlog.suite;

import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * How near each test is to a change. Nearly every sandbox runs most of the product, so coverage would not tell; but a
 * fix lands with its test, so the history does. See journal/changed-tests.md.
 */
final class Nearness {
    private static final double IS_CHANGED = 1e6;
    private static final double NAMES_A_CHANGED_FILE = 1;
    private static final double SHARE_OF_NEIGHBOURS = 0.1;

    private final Set<String> changed;
    private final Predicate<String> namesAChangedFile;
    private final Map<String, Double> byHistory = new HashMap<>();

    /** Tests are known by their files' last names, which outlive a move. */
    Nearness(Set<String> changed, List<List<String>> commits) {
        this.changed = changed;
        List<String> code = changed.stream().filter(Nearness::isCode).toList();
        Set<String> names = code.stream().map(Nearness::name).collect(Collectors.toSet());
        Set<String> folders = code.stream().map(Nearness::folder).collect(Collectors.toSet());
        namesAChangedFile = names.isEmpty()
                ? text -> false
                : Pattern.compile(names.stream()
                                .map(name -> Pattern.quote(name.substring(0, name.lastIndexOf('.'))))
                                .collect(Collectors.joining("|", "\\b(", ")\\b")))
                        .asPredicate();
        for (List<String> commit : commits) {
            List<String> files = commit.stream().filter(Nearness::isCode).toList();
            double shared = files.stream()
                    .mapToDouble(file ->
                            names.contains(name(file)) ? 1 : folders.contains(folder(file)) ? SHARE_OF_NEIGHBOURS : 0)
                    .sum();
            // A sweeping commit says little about any two of its files.
            files.forEach(file -> byHistory.merge(name(file), shared / files.size() / files.size(), Double::sum));
        }
    }

    /** 0 for a test that has nothing to do with the change. */
    double of(String file, String text) {
        return (changed.contains(file) ? IS_CHANGED : 0)
                + (namesAChangedFile.test(text) ? NAMES_A_CHANGED_FILE : 0)
                + byHistory.getOrDefault(name(file), 0.0);
    }

    private static boolean isCode(String file) {
        return file.endsWith(".java") || file.endsWith(".py");
    }

    private static String name(String file) {
        return String.valueOf(Path.of(file).getFileName());
    }

    private static String folder(String file) {
        return String.valueOf(Path.of(file).getParent());
    }
}
