package io.twinlog.core.lease;

import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.AskStandby;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * What a standby's controller knows of the leases that its brokers have granted. Each grant rests on a read that began
 * after the writer asked, so no lease is younger than the last read that allowed one. For one thread.
 */
public final class GrantReads {
    private final Map<UUID, LastGrant> grants = new HashMap<>();

    private int controllerEpoch = -1;
    private long activeNanos;

    /**
     * Comes before each operation. An earlier controller may have served reads until this one took over.
     *
     * @return whether it has just done so
     */
    public boolean active(int epoch, long nowNanos) {
        boolean tookOver = epoch != controllerEpoch;
        if (tookOver) {
            controllerEpoch = epoch;
            activeNanos = nowNanos;
            grants.clear();
        }
        return tookOver;
    }

    /** @param calls all that share this read */
    public void read(List<Link> links, List<Store.ReadLinks> calls, long nowNanos) {
        List<UUID> present = links.stream().map(link -> link.spec().id()).toList();
        grants.keySet().retainAll(present);
        for (Link link : links) {
            calls.forEach(call -> note(link, call, nowNanos));
        }
    }

    private void note(Link link, Store.ReadLinks call, long nowNanos) {
        UUID id = link.spec().id();
        AskStandby ask = call.ask();
        if (ask != null && ask.link().equals(id) && LeaseRules.standbyGrants(link.state(), ask)) {
            last(id).granted(nowNanos, ask.leaseMs());
        }
    }

    public LeaseCalls.Quiet quiet(UUID link, long nowNanos) {
        LastGrant any = last(link);
        return new LeaseCalls.Quiet(any.quietMs(nowNanos), any.leftMs(nowNanos), any.quietMs(nowNanos));
    }

    private LastGrant last(UUID link) {
        return grants.computeIfAbsent(link, unknown -> new LastGrant(activeNanos));
    }
}
