package io.twinlog.core.producers;

/**
 * Stored when a switchover opens without one of its transaction coordinators. In that generation each coordinator looks
 * for open transactions in the shadow whenever it has loaded.
 */
public record Unsettled(int generation) {
    /** The name of the attachment. */
    public static final String KEY = "unsettled";
}
