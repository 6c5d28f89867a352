package io.twinlog.core.mirror;

import org.jspecify.annotations.Nullable;

/** Finds the first batch in which two logs differ, given a later one in which they do. */
public final class Bisection {
    private long sharedBelow;
    private long differsFrom;
    private boolean unproven;
    private boolean strict;

    /** @param start the first offset that both logs have */
    public Bisection(long start, long differsFrom) {
        this.differsFrom = differsFrom;
        sharedBelow = Math.min(start, differsFrom);
    }

    /** First compares the batches at one offset, and finds a difference only if both logs have one and they differ. */
    public static Bisection ifDifferentAt(long start, long offset) {
        Bisection bisection = new Bisection(start, offset);
        bisection.unproven = true;
        return bisection;
    }

    /** The same, but finds a difference also if the other log has no batch there. */
    public static Bisection unlessSameAt(long start, long offset) {
        Bisection bisection = ifDifferentAt(start, offset);
        bisection.strict = true;
        return bisection;
    }

    public boolean isDone() {
        return !unproven && sharedBelow >= differsFrom;
    }

    /** The offset whose batches must be compared next. */
    public long probe() {
        return unproven ? differsFrom : (sharedBelow + differsFrom) >>> 1;
    }

    /** Takes both logs' batches at {@link #probe}. A log that has none there proves nothing, which counts as differing. */
    public void compare(@Nullable BatchId own, @Nullable BatchId other) {
        if (unproven) {
            unproven = false;
            if (own != null && (other == null ? strict : !own.matches(other))) {
                differsFrom = own.baseOffset();
            } else {
                differsFrom = Alignment.Log.NO_CONFLICT;
                sharedBelow = differsFrom;
            }
        } else if (own != null && other != null && own.matches(other)) {
            sharedBelow = own.lastOffset() + 1;
        } else {
            differsFrom = own == null ? probe() : own.baseOffset();
        }
    }

    /** {@link Alignment.Log#NO_CONFLICT} if there is none. */
    public long firstDifference() {
        return differsFrom;
    }
}
