package io.twinlog.core.sync;

/**
 * Each linked cluster issues producer IDs from a range of its own, which follows from its cluster ID. So no cluster
 * needs to know which ranges the earlier partners of its partner had. Range 0 is plain Kafka's, and shared by all.
 */
public final class ProducerIdRanges {
    /** A range holds over a billion of Kafka's blocks. */
    private static final int WIDTH_BITS = 40;

    private static final long RANGES = Long.MAX_VALUE >> WIDTH_BITS;

    private static final long CLOCK_ORIGIN_MS = 1_767_225_600_000L;

    private ProducerIdRanges() {}

    /** The first ID of a cluster's own range. */
    public static long first(String clusterId) {
        long hash = Long.parseLong(Digest.of(clusterId).substring(0, 15), 16);
        return (1 + hash % (RANGES - 1)) << WIDTH_BITS;
    }

    public static long rangeOf(long producerId) {
        return producerId >> WIDTH_BITS;
    }

    /** Whether any cluster may have issued this ID before it was linked. */
    public static boolean isShared(long producerId) {
        return rangeOf(producerId) == 0;
    }

    /**
     * A cluster that was restored or installed again has forgotten which IDs it issued, and their producers may still run.
     * So it skips ahead by one ID for each millisecond since 2026, which lasts until 2056.
     */
    public static long neverIssued(long nextProducerId, long wallMillis) {
        long skipped = Math.min(Math.max(0, wallMillis - CLOCK_ORIGIN_MS), 7L << (WIDTH_BITS - 3));
        return Math.max(nextProducerId, (rangeOf(nextProducerId) << WIDTH_BITS) + skipped);
    }

    /** The next ID that a cluster issues once it is linked. One that has left the shared range stays where it is. */
    public static long nextWhenLinked(String clusterId, long nextProducerId) {
        return nextProducerId < 0 || isShared(nextProducerId) ? first(clusterId) : nextProducerId;
    }
}
