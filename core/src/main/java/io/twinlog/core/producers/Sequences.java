package io.twinlog.core.producers;

/** Arithmetic on a producer's sequence numbers, which wrap from the highest int to zero. */
public final class Sequences {
    /** The last sequence number of a producer that has no batch in its epoch. */
    public static final int NONE = -1;

    private static final int HALF_THE_CIRCLE = 1 << 30;

    private Sequences() {}

    /** Whether a batch comes after a producer's last one, with something missing between them. */
    public static boolean skipsForward(short lastEpoch, int lastSequence, short epoch, int firstSequence) {
        if (epoch != lastEpoch) {
            return epoch > lastEpoch && firstSequence > 0;
        }
        int missing = (firstSequence - lastSequence - 1) & Integer.MAX_VALUE;
        return firstSequence >= 0 && missing > 0 && missing < HALF_THE_CIRCLE;
    }
}
