package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.report.AbortedTransaction;
import java.util.Optional;
import java.util.Set;

/**
 * Stored when a lossless failover opens without one of its transaction coordinators: what was open at the cuts, and may or
 * may not have been decided. The aborted ones join the report once every coordinator has settled.
 */
record Unjudged(int generation, Set<AbortedTransaction> open) {
    /** The name of the attachment. */
    static final String KEY = "unjudged";

    static Optional<Unjudged> of(Site site, Link link) {
        return site.cluster
                .attachment(link.name(), KEY, Unjudged.class)
                .filter(stored -> stored.generation() == link.generation());
    }
}
