package io.twinlog.core.report;

/**
 * Records that a cluster dropped.
 *
 * @param suffixStart the first offset not kept
 * @param suffixEnd the old log end
 */
public record Suffix(String topic, int partition, long suffixStart, long suffixEnd) {}
