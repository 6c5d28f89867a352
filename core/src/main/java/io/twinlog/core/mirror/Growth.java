package io.twinlog.core.mirror;

/**
 * How many offsets a copy may take free of the {@link Throttle}: as many as its source has grown by since they were aligned.
 * So a backlog shrinks at the limit, whatever the partition's traffic.
 */
public final class Growth {
    private long sourceEnd;
    private long free;

    public Growth(long sourceEnd) {
        this.sourceEnd = sourceEnd;
    }

    public synchronized long free() {
        return free;
    }

    /** Returns the bytes of an answer that count against the throttle. */
    public synchronized long charge(int bytes, long offsets, long newSourceEnd) {
        free += Math.max(0, newSourceEnd - sourceEnd);
        sourceEnd = Math.max(sourceEnd, newSourceEnd);
        long spared = Math.min(free, Math.max(0, offsets));
        free -= spared;
        return offsets <= 0 ? bytes : Math.round(bytes * (1 - (double) spared / offsets));
    }
}
