package io.twinlog.core.report;

import org.jspecify.annotations.Nullable;

/**
 * How one kind of sync is doing.
 *
 * @param successAgeMs the time since its last success; null if there was none
 */
public record SyncHealth(
        String kind, @Nullable Long successAgeMs, @Nullable String lastError) {}
