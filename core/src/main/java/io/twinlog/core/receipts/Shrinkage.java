package io.twinlog.core.receipts;

import java.util.concurrent.TimeUnit;

/** How much of a write's size its log grows by. That is far less where the broker compresses what it is sent. */
final class Shrinkage {
    /** Until then a write may not have shown in its log, and counts in full. */
    private static final double UNSEEN_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private double offered;
    private double unseen;
    private double grown;

    double stored(int bytes) {
        return grown + unseen >= offered ? bytes : bytes * (grown + unseen) / offered;
    }

    void offered(int bytes) {
        offered += bytes;
        unseen += bytes;
    }

    /** The part of what is unseen that still is after so long. */
    static double stillUnseen(long passedNanos) {
        return Math.exp(-passedNanos / UNSEEN_NANOS);
    }

    /** @param remembered the part of the past that still counts */
    void look(long appended, double remembered, double stillUnseen) {
        offered = Math.floor(offered * remembered);
        grown = grown * remembered + appended;
        unseen *= stillUnseen;
    }
}
