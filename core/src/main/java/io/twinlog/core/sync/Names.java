package io.twinlog.core.sync;

import java.util.Collection;
import java.util.Collections;
import java.util.stream.Collectors;

/** Names things in a sentence that must stay short. */
public final class Names {
    private static final int SHOWN = 5;

    private Names() {}

    /** The first few in order, and how many more there are. */
    public static String some(Collection<String> names) {
        String first = names.stream().sorted().limit(SHOWN).collect(Collectors.joining(", "));
        return names.size() <= SHOWN ? first : first + " and " + (names.size() - SHOWN) + " more";
    }

    /** The first in order, and how many more there are. */
    public static String first(Collection<String> items) {
        return Collections.min(items) + (items.size() > 1 ? " (and " + (items.size() - 1) + " more)" : "");
    }
}
