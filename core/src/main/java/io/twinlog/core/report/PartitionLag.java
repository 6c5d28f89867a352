package io.twinlog.core.report;

import org.jspecify.annotations.Nullable;

/**
 * How far one copy is behind. Each figure is null if it is not known. A time is the age of the oldest acknowledged record
 * that may not have reached that stage, and 0 for a copy that has all that the writer last reported.
 *
 * @param lagRecords not yet replicated on the standby
 * @param arrivedMs the stage of being in the standby's leader's log
 * @param lagMs the stage of being replicated there
 * @param keptMs the stage of being kept by a failover
 */
public record PartitionLag(
        String topic,
        int partition,
        @Nullable Long lagRecords,
        @Nullable Long arrivedMs,
        @Nullable Long lagMs,
        @Nullable Long keptMs) {
    public PartitionLag(String topic, int partition, @Nullable Long lagRecords, @Nullable Long lagMs) {
        this(topic, partition, lagRecords, null, lagMs, null);
    }
}
