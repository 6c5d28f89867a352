package io.twinlog.lab.drill.load;

import io.twinlog.lab.drill.plan.Client;
import io.twinlog.lab.drill.plan.Client.Role;
import io.twinlog.lab.drill.record.Clock;
import io.twinlog.lab.drill.record.Event.Read;
import java.nio.ByteBuffer;
import java.util.Random;
import java.util.SplittableRandom;
import org.apache.kafka.common.header.Header;
import org.jspecify.annotations.Nullable;

/**
 * A record's value: its ID, transaction and source, then filler that follows from the ID. A reader
 * can so tell that any byte changed. The filler is random, so sizes are also bytes on the wire.
 */
public final class Payload {
    /** A tombstone has no value, so this header holds what its value would. */
    static final String TOMBSTONE_HEADER = "drill";

    static final int HEADER_BYTES = 3 * Long.BYTES;
    static final int LARGEST_BYTES = 900_000;
    private static final int POOL_BYTES = 1 << 24;
    private static final byte[] POOL = new byte[POOL_BYTES + LARGEST_BYTES];

    static {
        new Random(0).nextBytes(POOL);
    }

    private Payload() {}

    static byte[] of(long id, long transaction, long source, int bytes) {
        return ByteBuffer.allocate(bytes)
                .putLong(id)
                .putLong(transaction)
                .putLong(source)
                .put(filler(id, bytes))
                .array();
    }

    /** A value that the drill did not write is read as a stranger's. */
    public static Read read(int partition, Client reader, long offset, int leaderEpoch, @Nullable ByteBuffer value) {
        long nowUs = Clock.nowUs();
        if (value != null && value.remaining() >= HEADER_BYTES && value.remaining() <= LARGEST_BYTES) {
            int bytes = value.remaining();
            long id = value.getLong();
            long transaction = value.getLong();
            long source = value.getLong();
            if (value.equals(filler(id, bytes)) && id >>> 56 < Role.values().length) {
                return new Read(partition, reader, offset, leaderEpoch, id, transaction, source, nowUs);
            }
        }
        return new Read(partition, reader, offset, leaderEpoch, 0, 0, 0, nowUs);
    }

    /** A record's value, or what stands for it in a tombstone. */
    public static @Nullable ByteBuffer within(@Nullable ByteBuffer value, Header[] headers) {
        return value != null || headers.length == 0 ? value : ByteBuffer.wrap(headers[0].value());
    }

    private static ByteBuffer filler(long id, int bytes) {
        return ByteBuffer.wrap(POOL, new SplittableRandom(id).nextInt(POOL_BYTES), bytes - HEADER_BYTES);
    }
}
