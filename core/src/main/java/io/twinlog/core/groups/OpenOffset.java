package io.twinlog.core.groups;

/** An offset that a transaction has written, and whose marker has yet to come. */
public record OpenOffset(long producerId, short producerEpoch, String group, Slot slot, Commit commit) {}
