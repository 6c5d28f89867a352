package io.twinlog.core.report;

/**
 * A commit that a new writer took for the repeat of one that had survived. In transaction version 1, that of a later, lost
 * transaction looks the same.
 *
 * @param survivorMs when the commit that survived last changed its ID's entry, by the old writer's clock
 */
public record DoubtfulCommit(String transactionalId, long survivorMs) {}
