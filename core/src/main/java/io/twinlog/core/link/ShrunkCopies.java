package io.twinlog.core.link;

import java.util.Optional;
import java.util.Set;

/** The copies that may have lost records between a lossless verdict and their cut. Each is in an attachment's name. */
public final class ShrunkCopies {
    public static final String PREFIX = "shrunk.";

    private ShrunkCopies() {}

    /** For the failover that is under way, or that made this cluster the writer. */
    public static String prefix(Link link) {
        return PREFIX + link.state().localBand() + ".";
    }

    public static Optional<String> doubt(Set<String> attachmentNames, Link link) {
        String prefix = prefix(link);
        return attachmentNames.stream()
                .filter(name -> name.startsWith(prefix))
                .max(String::compareTo)
                .map(name -> doubt(name.substring(prefix.length())));
    }

    /** Completes "since ...". */
    public static String doubt(String partition) {
        return "its copy of " + partition + " may lack records that it had";
    }
}
