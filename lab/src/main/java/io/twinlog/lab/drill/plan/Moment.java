package io.twinlog.lab.drill.plan;

import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Locale;

/** When in a command a fault strikes: as the command is given, as one of its steps begins, or at a change of phase. */
public enum Moment {
    START,
    FENCE,
    FINAL_POINT,
    CATCH_UP,
    SEAL,
    LEASE_WAIT,
    CUT,
    SETTLE,
    /** The new writer has opened. */
    OPENED,
    RAISE_EPOCHS,
    RETIRE_TRANSACTIONS,
    TOPICS,
    PARTITIONS,
    GROUPS,
    USABLE_POINT,
    /** The writer has stopped granting its own leases. */
    ARMING;

    /** The moments that a step's command passes. A switchover ends with a rejoin, and stays armed. */
    public static List<Moment> of(Step step) {
        List<Moment> moments = new ArrayList<>(List.of(START));
        if (step == Step.SWITCHOVER) {
            moments.addAll(EnumSet.range(FENCE, CATCH_UP));
            moments.addAll(EnumSet.range(CUT, USABLE_POINT));
        } else {
            moments.addAll(step == Step.REJOIN ? EnumSet.range(RAISE_EPOCHS, ARMING) : EnumSet.range(SEAL, OPENED));
        }
        return moments;
    }

    /** What a broker logs at this moment, as a regular expression. */
    public String logLine() {
        return switch (this) {
            case OPENED -> "Link changed: .* reason=.the cuts are made";
            case ARMING -> "Link changed: .* arming=ARMING";
            default -> "Flip step: .*step=" + name().toLowerCase(Locale.ROOT) + "\\b";
        };
    }

    @Override
    public String toString() {
        return name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
