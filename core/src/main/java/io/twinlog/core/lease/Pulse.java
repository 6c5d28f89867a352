package io.twinlog.core.lease;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls.Seat;
import java.util.Objects;

/**
 * To the witness: a number that is on a broker's disks. It rises while the broker writes and no standby hears of that,
 * so disks with less than the witness was told are a backup. No lease depends on it.
 */
public record Pulse(Seat seat, String clusterId, int broker, long count) implements Call<Pulse.Highest> {
    public Pulse {
        Objects.requireNonNull(clusterId);
    }

    /** @param count the most that this broker has told, or this one's own if the witness knows of none */
    public record Highest(long count) {}
}
