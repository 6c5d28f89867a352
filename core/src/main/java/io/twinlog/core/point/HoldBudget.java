package io.twinlog.core.point;

import io.twinlog.core.call.NoAnswer;

/** Lets commits run after a hold that gave no point. The backlog of one hold would otherwise spoil the next. */
public final class HoldBudget {

    private static final int MOST_REST_PER_HELD = 8;

    /** One failure is a hiccup, and costs no rest. */
    private int restPerHeld;

    private long restUntilNanos;
    private String cause = "";

    synchronized void requireRested(long nowNanos) {
        if (!cause.isEmpty() && nowNanos - restUntilNanos < 0) {
            throw new NoAnswer(cause);
        }
    }

    synchronized void failed(long heldNanos, long nowNanos, String why) {
        restUntilNanos = nowNanos + restPerHeld * heldNanos;
        restPerHeld = Math.min(MOST_REST_PER_HELD, Math.max(2, 2 * restPerHeld));
        cause = why;
    }

    synchronized void succeeded() {
        restPerHeld = 0;
        cause = "";
    }
}
