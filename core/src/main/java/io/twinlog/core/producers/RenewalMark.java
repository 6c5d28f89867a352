package io.twinlog.core.producers;

import org.jspecify.annotations.Nullable;

/**
 * Says whom an entry's producer ID was made for, so that the next coordinator can repeat an answer that was lost.
 *
 * <p>Like a {@link Marking}, it stands in for the start time, which Kafka overwrites when the new ID is first used or a new
 * instance starts.
 *
 * @param oldIdHash 40 bits; the entry's own previous producer ID is not stored under every transaction version
 */
public record RenewalMark(long oldIdHash, short oldEpoch) {
    private static final long SIGNATURE = 0xA8;
    private static final int HASH_BITS = 40;
    private static final long SPREAD = 0x9E3779B97F4A7C15L;

    public static RenewalMark of(long oldId, short oldEpoch) {
        return new RenewalMark((oldId * SPREAD) >>> (Long.SIZE - HASH_BITS), oldEpoch);
    }

    public static @Nullable RenewalMark decode(long startTime) {
        return startTime >>> 56 == SIGNATURE
                ? new RenewalMark(startTime & ((1L << HASH_BITS) - 1), (short) (startTime >>> HASH_BITS))
                : null;
    }

    public long encode() {
        return SIGNATURE << 56 | Short.toUnsignedLong(oldEpoch) << HASH_BITS | oldIdHash;
    }

    /** The renewal that made the entry, or null if it was not that of this producer ID. */
    public @Nullable Renewal recall(long clientId, TransactionalId now) {
        return clientId >= 0 && equals(of(clientId, oldEpoch))
                ? new Renewal(clientId, oldEpoch, now.producerId(), now.producerEpoch())
                : null;
    }
}
