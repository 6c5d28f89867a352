package io.twinlog.core.report;

import org.jspecify.annotations.Nullable;

/** @param lagRecords null if unknown */
public record PartitionLag(
        String topic,
        int partition,
        @Nullable Long lagRecords,
        @Nullable Long lagMs) {}
