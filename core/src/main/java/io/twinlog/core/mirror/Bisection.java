package io.twinlog.core.mirror;

import org.jspecify.annotations.Nullable;

/** Finds the first batch in which two logs differ, given a later one in which they do. */
public final class Bisection {
    private long sharedBelow;
    private long differsFrom;

    /** @param start the first offset that both logs have */
    public Bisection(long start, long differsFrom) {
        this.differsFrom = differsFrom;
        sharedBelow = Math.min(start, differsFrom);
    }

    public boolean isDone() {
        return sharedBelow >= differsFrom;
    }

    /** The offset whose batches must be compared next. */
    public long probe() {
        return (sharedBelow + differsFrom) >>> 1;
    }

    /** Takes both logs' batches at {@link #probe}. A log that has none there proves nothing, which counts as differing. */
    public void compare(@Nullable BatchId own, @Nullable BatchId other) {
        if (own != null && other != null && own.matches(other)) {
            sharedBelow = own.lastOffset() + 1;
        } else {
            differsFrom = own == null ? probe() : own.baseOffset();
        }
    }

    public long firstDifference() {
        return differsFrom;
    }
}
