package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/**
 * How long a connection that should be answering may be silent before another takes its place. All that was on its way is
 * then sent again, which a full line can least afford. So the time doubles while replacements follow each other closely.
 */
public final class LaneSilence {
    /** Just over TCP's first timeout on a long line. Each further one is twice as long. */
    private static final long SHORTEST_NANOS = TimeUnit.MILLISECONDS.toNanos(300);

    /** A replacement that lasts so many times the silence has helped. */
    private static final int LASTING = 4;

    private static final long FORGET_NANOS = TimeUnit.SECONDS.toNanos(30);

    private long bearableNanos = SHORTEST_NANOS;
    private long replacedNanos;

    public LaneSilence(long nowNanos) {
        replacedNanos = nowNanos - FORGET_NANOS;
    }

    public long bearableNanos(long nowNanos) {
        return nowNanos - replacedNanos < FORGET_NANOS ? bearableNanos : SHORTEST_NANOS;
    }

    public void replaced(long nowNanos) {
        long borne = bearableNanos(nowNanos);
        boolean helped = nowNanos - replacedNanos > LASTING * borne;
        bearableNanos = helped ? Math.max(SHORTEST_NANOS, borne / 2) : 2 * borne;
        replacedNanos = nowNanos;
    }
}
