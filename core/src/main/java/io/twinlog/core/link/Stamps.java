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

    /**
     * The stamp at which a restored writer goes on. The standby may be further than its last word, also after an earlier
     * acceptance, but no stamp rises as fast as the milliseconds.
     */
    public static long accepting(long lacked, long wallMillis) {
        return Math.max(lacked, wallMillis);
    }

    /**
     * Whether an old writer holds another history than the standby that took over from it: it is a backup, or its restore
     * was accepted and the standby never followed that.
     *
     * @param standbys 0 if it is not known
     */
    public static boolean haveParted(long writers, long accepted, long standbys) {
        return writers < standbys || (standbys > 0 && accepted >= standbys);
    }
}
