package io.twinlog.core.waits;

import org.jspecify.annotations.Nullable;

/**
 * The last half minute of one stage on one broker.
 *
 * @param quickestMs no wait since the start was much shorter
 * @param lastingMs a mean that was reached in most of that time, so that no single stall shows; null with too few samples
 */
public record Wait(
        long count,
        double meanMs,
        double p50Ms,
        double p99Ms,
        long quickestMs,
        @Nullable Double lastingMs) {}
