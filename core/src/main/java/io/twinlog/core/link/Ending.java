package io.twinlog.core.link;

/**
 * How a promotion ends the generation before it. The order decides until the link opens ({@link LinkState#ending}), and the
 * stored {@link Cuts} after that.
 */
public enum Ending {
    /** Every log crosses whole, and open transactions go on. */
    SWITCHOVER,
    /**
     * Every log crosses whole, and the new coordinators abort what is open. Only their markers wait until the old writer has
     * the decision. See journal/stale-shadows.md.
     */
    ABORTING_SWITCHOVER,
    /** The same order on a link that does not wait for its standby. The leaders abort what is open at the final point. */
    CUTTING_SWITCHOVER,
    /** Every log is kept to its end, whatever the point, and the coordinators abort what is undecided. */
    LOSSLESS_FAILOVER,
    /** The leaders cut at the recovery point, and abort what is open there. */
    LOSSY_FAILOVER,
    /** A handover that nobody wrote under is taken back, which drops and aborts nothing. */
    RESUMPTION;

    /** Whether records may have been lost. */
    public boolean lossy() {
        return this == LOSSY_FAILOVER;
    }

    /** Whether the old writer fenced itself and handed over. */
    public boolean isSwitchover() {
        return this == SWITCHOVER || this == ABORTING_SWITCHOVER || this == CUTTING_SWITCHOVER;
    }

    /** Exactly one of this and the next two holds for the transactions that are open at the cut. */
    public boolean carriesOpen() {
        return this == SWITCHOVER || this == RESUMPTION;
    }

    public boolean coordinatorsAbort() {
        return this == ABORTING_SWITCHOVER || this == LOSSLESS_FAILOVER;
    }

    public boolean leadersAbort() {
        return this == CUTTING_SWITCHOVER || this == LOSSY_FAILOVER;
    }
}
