package io.twinlog.core.producers;

import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Says that a transactional ID has not been used on this cluster since a flip.
 *
 * <p>It is stored in place of the start time of the ID's transaction. Kafka keeps that field in its log, shows a negative
 * one as "no transaction", and overwrites it when a producer next uses the ID: just the lifetime that a mark needs.
 *
 * @param retiredBy the tag of the link that this cluster stopped writing, or {@link #CARRIED}
 * @param interruption null if the producer can go on as it was
 */
public record Marking(int retiredBy, @Nullable Interruption interruption) {
    /** The entry came from the other cluster, at a promotion. */
    public static final int CARRIED = 0;

    /** May be added to a stored mark without an interruption: the producer may not have heard of its epoch. */
    public static final long UNHEARD_EPOCH = 1L << 51;

    private static final long SIGNATURE = 0xA7L << 56;
    private static final long SIGNATURE_MASK = 0xFFL << 56;
    private static final long INTERRUPTED = 1L << 48;
    private static final long COMMITTED = 1L << 49;
    private static final long ANY_PRODUCER = 1L << 50;
    private static final long DOUBTFUL = 1L << 52;
    private static final long RESUMABLE = 1L << 53;

    /** Stands for a link in a mark; never {@link #CARRIED}. */
    public static int tag(UUID link) {
        return link.hashCode() | 1;
    }

    public static @Nullable Marking decode(long startTime) {
        if ((startTime & SIGNATURE_MASK) != SIGNATURE) {
            return null;
        }
        return new Marking(
                (int) startTime,
                (startTime & INTERRUPTED) == 0
                        ? null
                        : new Interruption(
                                (short) (startTime >>> 32),
                                (startTime & COMMITTED) != 0,
                                (startTime & ANY_PRODUCER) != 0,
                                (startTime & DOUBTFUL) != 0,
                                (startTime & RESUMABLE) != 0));
    }

    public long encode() {
        long bits = SIGNATURE | Integer.toUnsignedLong(retiredBy);
        if (interruption == null) {
            return bits;
        }
        return bits
                | INTERRUPTED
                | Short.toUnsignedLong(interruption.liveFrom()) << 32
                | (interruption.committed() ? COMMITTED : 0)
                | (interruption.anyProducer() ? ANY_PRODUCER : 0)
                | (interruption.doubtful() ? DOUBTFUL : 0)
                | (interruption.resumable() ? RESUMABLE : 0);
    }
}
