package io.twinlog.core.report;

/** A transaction's part in one partition that was open at a cut. */
public record AbortedTransaction(long producerId, int producerEpoch, String topic, int partition, long firstOffset) {}
