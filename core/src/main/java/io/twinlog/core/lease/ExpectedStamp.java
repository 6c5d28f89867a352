package io.twinlog.core.lease;

import org.jspecify.annotations.Nullable;

/** At the witness: the least {@linkplain io.twinlog.core.link.Stamps stamp} of a standby that was not restored. */
final class ExpectedStamp {
    private int generation = -1;
    private long highest;
    private boolean writerHeard;

    /** The writer stores each stamp first, so it may be one ahead. */
    void told(int ofGeneration, long stamp, boolean byStandby) {
        if (ofGeneration > generation) {
            generation = ofGeneration;
            highest = 0;
            writerHeard = false;
        }
        if (ofGeneration == generation) {
            highest = Math.max(highest, byStandby ? stamp : stamp - 1);
            writerHeard |= !byStandby;
        }
    }

    /** Null until the writer has spoken, since the standby's own word may be a backup's. */
    @Nullable
    Long in(int wanted) {
        return wanted == generation && writerHeard ? highest : null;
    }
}
