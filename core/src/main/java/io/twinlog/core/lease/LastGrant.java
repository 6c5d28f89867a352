package io.twinlog.core.lease;

/** What a grantor remembers of the leases that it gave one cluster. Its own start counts as a grant of the longest. */
final class LastGrant {
    private long nanos;
    private long untilNanos;
    private long count;

    LastGrant(long startNanos) {
        nanos = startNanos;
        untilNanos = startNanos + LeaseRules.WAIT.toNanos();
    }

    /** @param leaseMs as the request named it */
    void granted(long nowNanos, long leaseMs) {
        long until = nowNanos + LeaseRules.outlast(leaseMs).toNanos();
        count++;
        nanos = nowNanos;
        untilNanos = until - untilNanos > 0 ? until : untilNanos;
    }

    long count() {
        return count;
    }

    long quietMs(long nowNanos) {
        return (nowNanos - nanos) / 1_000_000;
    }

    /** Until every lease has surely run out; negative once they have. */
    long leftMs(long nowNanos) {
        return -Math.floorDiv(nowNanos - untilNanos, 1_000_000);
    }
}
