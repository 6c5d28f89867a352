package io.twinlog.core.beat;

import io.twinlog.core.Call;
import io.twinlog.core.link.LinkVersion;
import io.twinlog.core.link.Positions;

/**
 * Where the writer's logs began when the standby became level. A copy deletes records only behind the recovery point, so
 * these are stored with LEVEL instead of awaited, and a lossless failover takes them as it cuts. Nothing else may: they are
 * of the copies' history only while the standby stays level.
 */
public record LevelStarts(int generation, Positions starts) {
    /** The name of the attachment. */
    public static final String KEY = "level-starts";

    /**
     * To the standby's driver: returns once each copy and shadow has replicated all that the writer had acknowledged when
     * this was first asked for this state of the link.
     */
    public record ReachEnds(LinkVersion link) implements Call<LevelStarts> {}
}
