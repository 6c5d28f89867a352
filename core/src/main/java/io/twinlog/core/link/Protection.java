package io.twinlog.core.link;

import com.fasterxml.jackson.annotation.JsonInclude;
import org.jspecify.annotations.Nullable;

/**
 * Where a cluster stands in the promise of a synchronous link. Within a term the writer only moves from RETURNING to
 * HOLDING to DEGRADED, so one number tells whether it has let anything pass since the standby was level.
 *
 * @param sinceTerm the term in which the writer last began to hold answers
 * @param ordered on a writer: some broker may still vouch that nothing has passed since that term, so nothing may, even in DEGRADED.
 *     On a level standby: its copies take only what is vouched for, so it needs no recovery point
 * @param entering on such a standby: some broker may not know that yet, so it still keeps the point
 */
public record Protection(
        Stage stage,
        int sinceTerm,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean ordered,
        @JsonInclude(JsonInclude.Include.NON_DEFAULT) boolean entering) {
    /** No answer was ever held in this generation. */
    public static final Protection NONE = new Protection(Stage.DEGRADED, -1);

    public enum Stage {
        /** A writer may go beyond its receipts, and a standby may lack what was acknowledged. Also an asynchronous link. */
        DEGRADED,
        /** A writer's brokers begin to hold every answer, each as it sees this state. */
        RETURNING,
        /** Every broker of a writer holds them, or has no lease. */
        HOLDING,
        /** A standby grants no degraded lease, and catches up. */
        LEVELLING,
        /** A standby has all that was acknowledged before its writer was HOLDING. */
        LEVEL
    }

    public Protection(Stage stage, int sinceTerm) {
        this(stage, sinceTerm, false, false);
    }

    /** A writer that holds nothing, or a standby that claims nothing. */
    public boolean degraded() {
        return stage == Stage.DEGRADED;
    }

    /** Whether the last period of holding began with the generation, as only a switchover's does. */
    public boolean beganWithHandover() {
        return sinceTerm == 0;
    }

    public Protection at(Stage next) {
        return new Protection(next, sinceTerm, ordered, entering);
    }

    public Protection inOrder(boolean now) {
        return new Protection(stage, sinceTerm, now, false);
    }

    public Protection enteringOrder() {
        return new Protection(stage, sinceTerm, true, true);
    }

    /** On a writer: the term since which its brokers hold every answer; null if they need not. */
    public @Nullable Integer holdingSince() {
        return stage == Stage.RETURNING || stage == Stage.HOLDING ? sinceTerm : null;
    }
}
