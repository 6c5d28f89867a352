package io.twinlog.core.link;

/**
 * Where a cluster stands in the promise of {@link ZeroLoss}. Within a term the writer only moves from RETURNING to HOLDING
 * to DEGRADED, so one number tells whether it has let anything through since the standby was level.
 *
 * @param sinceTerm the term in which the writer last began to hold answers
 */
public record Protection(Stage stage, int sinceTerm) {
    /** No answer was ever held in this generation. */
    public static final Protection NONE = new Protection(Stage.DEGRADED, -1);

    public enum Stage {
        /** A writer holds nothing, and a standby may lack what was acknowledged. Also a link without zero loss. */
        DEGRADED,
        /** A writer's brokers begin to hold answers, each with its next lease. */
        RETURNING,
        /** Every broker of a writer holds them, or has no lease. */
        HOLDING,
        /** A standby grants no degraded lease, and catches up. */
        LEVELLING,
        /** A standby has all that was acknowledged before its writer was HOLDING. */
        LEVEL
    }

    public Protection at(Stage next) {
        return new Protection(next, sinceTerm);
    }
}
