package io.twinlog.core.link;

import java.util.Set;

/**
 * The counter that a standby raises about once a second, first on the writer and then on itself. Of two clusters of one
 * generation, the one whose stamp has fallen behind was restored. It is in an attachment's name.
 */
public final class Stamps {
    public static final String PREFIX = "stamp.";

    private Stamps() {}

    /** 0 until the first of the generation is stored. */
    public static long latest(Set<String> attachmentNames, int generation) {
        String prefix = PREFIX + generation + ".";
        return attachmentNames.stream()
                .filter(name -> name.startsWith(prefix))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .max()
                .orElse(0);
    }
}
