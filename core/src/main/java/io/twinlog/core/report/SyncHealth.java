package io.twinlog.core.report;

import org.jspecify.annotations.Nullable;

/**
 * How one kind of sync is doing.
 *
 * @param successAgeMs the time since its last success; null if there was none
 */
public record SyncHealth(
        String kind, @Nullable Long successAgeMs, @Nullable String lastError) {
    /** Reported by both of its stages, the mirror of the shadow and the coordinators. The older counts. */
    public static final String GROUP_OFFSETS = "group_offsets";
}
