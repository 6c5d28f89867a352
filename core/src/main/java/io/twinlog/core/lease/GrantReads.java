package io.twinlog.core.lease;

import io.twinlog.core.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What a standby's controller knows of the leases that its brokers have granted. Each grant rests on a read that began
 * after the writer asked, so no lease is younger than the last read that showed the link mirroring. For one thread.
 */
public final class GrantReads {
    private final Map<UUID, Long> lastReadNanos = new HashMap<>();
    private int controllerEpoch = -1;
    private long activeNanos;

    /** Comes before each operation. An earlier controller may have served reads until this one took over. */
    public void active(int epoch, long nowNanos) {
        if (epoch != controllerEpoch) {
            controllerEpoch = epoch;
            activeNanos = nowNanos;
            lastReadNanos.clear();
        }
    }

    public void read(List<Link> links, long nowNanos) {
        lastReadNanos
                .keySet()
                .removeIf(
                        id -> links.stream().noneMatch(link -> link.spec().id().equals(id)));
        links.stream()
                .filter(link -> link.phase().mirrors())
                .forEach(link -> lastReadNanos.put(link.spec().id(), nowNanos));
    }

    /** For at least this long, no read can have led to a grant. */
    public LeaseCalls.Quiet quiet(UUID link, long nowNanos) {
        return new LeaseCalls.Quiet((nowNanos - lastReadNanos.getOrDefault(link, activeNanos)) / 1_000_000);
    }
}
