package io.twinlog.core.mirror;

import java.util.concurrent.TimeUnit;

/** The socket buffers that a connection needs: all that is on its way for a round trip must fit in them. */
public final class BufferUse {
    private static final long PERIOD_NANOS = TimeUnit.SECONDS.toNanos(10);

    /** Linux keeps up to half of a buffer for its own accounts. */
    private static final int OVERHEAD = 2;

    private final long roundTripNanos;
    private long beganNanos;
    private long bytes;
    private long neededBytes;

    public BufferUse(long roundTripNanos, long nowNanos) {
        this.roundTripNanos = roundTripNanos;
        beganNanos = nowNanos;
    }

    /** Returns the need of the last whole ten seconds, so that a burst counts for little. */
    public long answered(int answerBytes, long nowNanos) {
        bytes += answerBytes;
        if (nowNanos - beganNanos >= PERIOD_NANOS) {
            neededBytes = (long) ((double) OVERHEAD * bytes * roundTripNanos / (nowNanos - beganNanos));
            beganNanos = nowNanos;
            bytes = 0;
        }
        return neededBytes;
    }
}
