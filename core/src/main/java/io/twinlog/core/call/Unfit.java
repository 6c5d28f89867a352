package io.twinlog.core.call;

import io.twinlog.core.Refusal;

/** A standby's refusal of a switchover that no waiting will change. */
public final class Unfit extends Refusal {
    private static final long serialVersionUID = 1L;

    public Unfit(String message) {
        super(message);
    }

    /** That release marks this refusal only by its opening words. */
    static boolean isOfRelease031(String refusal) {
        return refusal.startsWith("The standby could not open with all that the writer has");
    }
}
