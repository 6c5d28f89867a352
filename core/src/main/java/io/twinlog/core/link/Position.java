package io.twinlog.core.link;

/**
 * A place in a log.
 *
 * @param offset the first offset after it
 * @param leaderEpoch the epoch of the record before it; -1 if there is none
 */
public record Position(long offset, int leaderEpoch) {}
