package io.twinlog.core.producers;

import java.util.concurrent.TimeUnit;

/**
 * Tells a gap in a producer's sequence from a batch that has overtaken another. A client retries in order, so once the
 * batches beyond a gap are refused, the lowest of them returns unless the missing one comes. Safe on any thread, if each
 * gap is used by one at a time.
 *
 * @param <G> names a gap: a producer, and where its batches end in a log
 */
public final class Overtaking<G> {
    /** A client that has given up the lowest batch goes on with the next. */
    static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Recent<G, Lowest> lowest;

    private record Lowest(int sequence, int refusals, long firstNanos, long seenNanos) {}

    public Overtaking(int capacity) {
        lowest = new Recent<>(capacity);
    }

    /**
     * Whether the client has no batch before this one. If not, the caller must refuse it, retriably.
     *
     * @param refusals how often the lowest batch is refused first
     * @param waitNanos and for how long
     */
    public boolean comesFirst(G gap, int sequence, int refusals, long waitNanos, long nowNanos) {
        Lowest known = lowest.get(gap);
        if (known == null
                || nowNanos - known.seenNanos() > FORGET_NANOS
                || Sequences.isBefore(sequence, known.sequence())) {
            known = new Lowest(sequence, 0, nowNanos, nowNanos);
        }
        if (sequence != known.sequence()) {
            return false;
        }
        lowest.put(gap, new Lowest(sequence, Math.min(refusals, known.refusals() + 1), known.firstNanos(), nowNanos));
        return known.refusals() >= refusals && nowNanos - known.firstNanos() >= waitNanos;
    }
}
