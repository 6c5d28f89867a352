package io.twinlog.core.sync;

import io.twinlog.core.link.StateCodec;

/**
 * Stored as a cluster stops writing a link. A producer that it has named since has no write from before that flip, so it
 * alone may be refused for good. See journal/bugs/retry-doubled-after-failback.md.
 *
 * @param firstId where the next block of producer IDs began then
 */
public record NewProducers(long firstId) {
    public static final String OWNER = StateCodec.CLUSTER;
    public static final String KEY = "new-producers";

    /** Of a cluster that has never stopped writing. */
    public static final NewProducers ALL = new NewProducers(0);

    /** @param nextId this cluster's, which shows its range. A producer of another range may have written elsewhere. */
    public boolean include(long producerId, long nextId) {
        return producerId >= firstId && ProducerIdRanges.rangeOf(producerId) == ProducerIdRanges.rangeOf(nextId);
    }
}
