package io.twinlog.core.producers;

import java.util.Set;
import java.util.UUID;
import java.util.function.Predicate;

/**
 * What one link knows of the other cluster's transactions.
 *
 * @param blind whether this cluster has no recovery point since it last wrote the link, so that its shadow is out of date
 * @param keeps whether the link's point covers a record
 * @param abortedProducers the producer IDs whose transactions its cuts aborted
 */
public record Judge(UUID link, Stage stage, boolean blind, Predicate<Sighting> keeps, Set<Long> abortedProducers) {
    /** From the moment that a promotion is ordered, it counts as done: the point no longer moves. */
    public enum Stage {
        STANDBY,
        SWITCHED_OVER,
        FAILED_OVER
    }

    boolean hasRetired(TransactionalId id) {
        Marking mark = id.mark();
        return mark != null && mark.retiredBy() == Marking.tag(link);
    }
}
