package io.twinlog.core.groups;

import java.util.function.LongPredicate;

/**
 * Tells whether what was read of an offsets shadow holds every offset that counts. After a long outage the writer has
 * compacted past the recovery point, and the shadow is copied again. An offset that was replaced is then missing until
 * its successor has arrived and, if a transaction wrote that, is covered.
 */
public final class ShadowExtent {
    private long next;
    private long lastRemoved = -1;
    private boolean whole;

    /** Takes each record's offset in turn. */
    public void read(long offset) {
        if (offset > next) {
            lastRemoved = offset - 1;
            whole = false;
        }
        next = offset + 1;
    }

    /**
     * Once whole, it stays so until the next gap: other records only add to what was read.
     *
     * @param reachesPoint whether reading has reached the recovery point
     * @param refilled whether it has reached the end of any new copy, of which a first part need not show a gap
     * @param settled whether the point covers every commit up to an offset
     */
    public boolean isWhole(boolean reachesPoint, boolean refilled, LongPredicate settled) {
        whole = whole || (reachesPoint && refilled && (lastRemoved < 0 || settled.test(lastRemoved)));
        return whole;
    }
}
