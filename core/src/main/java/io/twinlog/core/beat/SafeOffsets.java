package io.twinlog.core.beat;

import io.twinlog.core.point.Marks;

/**
 * How far the commits in the writer's offsets logs survive a failover with all that was acknowledged before them. Stored
 * with the link, for brokers that have not heard a later answer from the driver.
 */
public record SafeOffsets(int generation, Marks marks) {
    /** The name of the attachment. */
    public static final String KEY = "safe-offsets";

    /** The name of one with older offsets, which also survive a loss of power. */
    public static final String MARKED_KEY = KEY + ".marked";
}
