package io.twinlog.core.producers;

/** Arithmetic on a producer's sequence numbers, which wrap from the highest int to zero. */
public final class Sequences {
    /** The last sequence number of a producer that has no batch in its epoch, and the epoch of an unknown one. */
    public static final int NONE = -1;

    private static final int HALF_THE_CIRCLE = 1 << 30;

    /** Where a batch lies, seen from its producer's last one in a partition. */
    public enum Place {
        /** It follows on, or has an old epoch. */
        ORDINARY,
        /** Something is missing before it. */
        AHEAD,
        /** The log has gone past it. */
        BEHIND
    }

    private Sequences() {}

    public static boolean isBefore(int sequence, int other) {
        return ((sequence - other) & Integer.MAX_VALUE) >= HALF_THE_CIRCLE;
    }

    public static Place place(short lastEpoch, int lastSequence, short epoch, int firstSequence) {
        if (epoch != lastEpoch) {
            return epoch > lastEpoch && firstSequence > 0 ? Place.AHEAD : Place.ORDINARY;
        }
        int missing = (firstSequence - lastSequence - 1) & Integer.MAX_VALUE;
        if (firstSequence < 0 || missing == 0) {
            return Place.ORDINARY;
        }
        return missing < HALF_THE_CIRCLE ? Place.AHEAD : Place.BEHIND;
    }
}
