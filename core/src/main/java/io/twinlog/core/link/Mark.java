package io.twinlog.core.link;

import java.util.Comparator;

/**
 * Where a recovery point lies in one partition.
 *
 * @param offset the first offset after the point
 * @param leaderEpoch the epoch of the record before it; -1 if there is none
 * @param stableOffset no transaction that ends after the point began before this offset
 */
public record Mark(long offset, int leaderEpoch, long stableOffset) {
    /** The start of a log, which covers nothing. */
    public static final Mark START = new Mark(0, -1, 0);

    /** Epochs come first, since an unclean election makes offsets go back. */
    private static final Comparator<Mark> ORDER = Comparator.comparingInt(Mark::leaderEpoch)
            .thenComparingLong(Mark::offset)
            .thenComparingLong(Mark::stableOffset);

    /** An offset alone would also cover what a later leader wrote there after an unclean election. */
    public boolean covers(long recordOffset, int recordEpoch) {
        return recordOffset < offset && recordEpoch <= leaderEpoch;
    }

    public Mark max(Mark other) {
        return ORDER.compare(this, other) >= 0 ? this : other;
    }

    public boolean isBefore(Mark other) {
        return ORDER.compare(this, other) < 0;
    }

    /** Whether it covers all that the other does. */
    public boolean reaches(Mark other) {
        return !isBefore(new Mark(other.offset, other.leaderEpoch, Long.MIN_VALUE));
    }

    public Position position() {
        return new Position(offset, leaderEpoch);
    }
}
