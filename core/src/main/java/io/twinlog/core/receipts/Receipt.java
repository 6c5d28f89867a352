package io.twinlog.core.receipts;

/**
 * What the standby's in-sync replicas hold of one of the writer's logs.
 *
 * @param sourceEpoch of the writer's leader whose log the copy is known to be a prefix of; it binds no other
 * @param end the copy's high watermark
 */
public record Receipt(int sourceEpoch, long end) {}
