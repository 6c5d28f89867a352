package io.twinlog.core.report;

import java.util.Comparator;

/**
 * Something that an operator should know.
 *
 * @param code a stable word for monitors
 * @param blocking whether it makes {@code check} fail
 */
public record Problem(String code, boolean blocking, String text, String remedy) {
    public static final String NO_WRITER = "no-writer";
    public static final String TOO_FEW_REPLICAS = "too-few-replicas";
    public static final String GROUP_NAME_TAKEN = "group_name_taken";
    public static final String LINE_CUT = "line-cut";
    public static final String PRODUCERS_SLOWED = "producers-slowed";
    public static final String REFUSED_CHANGES = "refused-changes";

    /** Who takes writes comes first, and then what blocks a failover. */
    public static final Comparator<Problem> WORST_FIRST = Comparator.comparing((Problem problem) ->
                    !problem.code().equals(NO_WRITER) && !problem.code().equals(LINE_CUT))
            .thenComparing(problem -> !problem.blocking());
}
