package io.twinlog.core.beat;

import io.twinlog.core.link.Mark;

/**
 * How far one leader's log reaches. On the writer all three ends are the end of what was acknowledged.
 *
 * @param kept where a failover would cut it now
 * @param replicated the high watermark
 * @param arrived the log's end
 * @param leaderEpoch of the last record
 */
public record Extent(long start, long kept, long replicated, long arrived, int leaderEpoch) {
    /** Of a partition that has no leader, or one that cannot yet vouch for all that was acknowledged. */
    public static final Extent UNKNOWN = new Extent(-1, -1, -1, -1, -1);

    public static Extent written(long start, long acknowledged, int leaderEpoch) {
        return new Extent(start, acknowledged, acknowledged, acknowledged, leaderEpoch);
    }

    /** Of a copy that can go on only by dropping all that it holds. Nothing counts as arrived, so nothing waits for it. */
    public Extent stranded() {
        return new Extent(start, kept, replicated, start, leaderEpoch);
    }

    public boolean isKnown() {
        return start >= 0;
    }

    /** Of a source. A log whose records are all deleted no longer knows the epoch of the last. */
    int epochToReach() {
        return start < replicated ? leaderEpoch : -1;
    }

    /** Of a copy. With an older epoch, it holds other records at those offsets, which it has yet to truncate. */
    boolean reaches(Stage stage, long offset, int epoch) {
        return offset <= Math.max(0, start) || (stage.end(this) >= offset && leaderEpoch >= epoch);
    }

    Mark mark() {
        return new Mark(replicated, leaderEpoch, 0);
    }
}
