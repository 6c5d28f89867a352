package io.twinlog.core.receipts;

import java.util.concurrent.TimeUnit;

/**
 * How many calls of receipts one connection keeps under way. The writer serves them in turn, so when it slows down, the
 * latest receipts wait behind all the stale ones that were sent before that showed. One thread uses it.
 */
public final class ReceiptPace {
    /** One fetch of a follower raises many high watermarks, which then share a call. */
    private static final long LEAST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(1);

    private static final long FIRST_GAP_NANOS = TimeUnit.MILLISECONDS.toNanos(8);
    /** An answer that takes so much longer than the quickest shows a queue. */
    private static final long QUEUE_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private static final int FEWEST = 2;
    private static final int AT_FIRST = 8;
    private static final int A_ROUND_TRIP = 15;
    private static final int MOST = 20;
    private static final long UNKNOWN = -1;

    private long roundTripNanos = UNKNOWN;
    private int calls = AT_FIRST;

    public void answered(long tookNanos) {
        // It creeps up, since the line may have grown longer.
        long crept = roundTripNanos + roundTripNanos / 500;
        roundTripNanos = roundTripNanos == UNKNOWN ? tookNanos : Math.min(crept, tookNanos);
        calls = tookNanos > roundTripNanos + QUEUE_NANOS ? Math.max(FEWEST, calls / 2) : Math.min(MOST, calls + 1);
    }

    /** How many may be unanswered. */
    public int calls() {
        return calls;
    }

    public long gapNanos() {
        return roundTripNanos == UNKNOWN
                ? FIRST_GAP_NANOS
                : Math.max(LEAST_GAP_NANOS, roundTripNanos / Math.min(calls, A_ROUND_TRIP));
    }
}
