package io.twinlog.core.producers;

import io.twinlog.core.link.StateCodec;

/**
 * Stored for the cluster when a link is deleted that a flip had brought to it. Producers from before that flip may still
 * turn up.
 */
public record Promoted(String link, int generation) {
    /** It is stored like a link's attachment. */
    public static final String OWNER = StateCodec.CLUSTER;

    public static final String KEY = "promoted";
}
