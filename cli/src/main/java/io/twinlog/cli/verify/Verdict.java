package io.twinlog.cli.verify;

import java.util.List;

/**
 * What a comparison found.
 *
 * @param offsets how many offsets were compared
 * @param compactedRecords records that only one cluster still has, because the other has compacted them away
 * @param unprovenRecords always 0; release 0.3.0 did not follow every key
 */
public record Verdict(
        boolean identical,
        int partitions,
        long offsets,
        long bytes,
        long compactedRecords,
        long unprovenRecords,
        List<Difference> differences) {}
