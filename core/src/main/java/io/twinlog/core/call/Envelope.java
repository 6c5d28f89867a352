package io.twinlog.core.call;

import io.twinlog.core.Call;
import io.twinlog.core.store.Packet;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * A call on the wire.
 *
 * @param clusterId the cluster that it is meant for; null for whichever answers
 * @param onBehalfOf the principal whose call a broker passes on to the driver
 */
public record Envelope(
        String type,
        byte[] body,
        long timeoutMs,
        @Nullable String clusterId,
        @Nullable String onBehalfOf) {
    public static Envelope of(Call<?> call, Duration timeout, @Nullable String clusterId) {
        return new Envelope(call.getClass().getSimpleName(), Packet.write(call), timeout.toMillis(), clusterId, null);
    }
}
