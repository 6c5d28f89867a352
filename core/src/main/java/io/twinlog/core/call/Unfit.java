package io.twinlog.core.call;

import io.twinlog.core.Refusal;

/** A standby's refusal of a switchover that no waiting will change. */
public final class Unfit extends Refusal {
    private static final long serialVersionUID = 1L;

    public Unfit(String message) {
        super(message);
    }
}
