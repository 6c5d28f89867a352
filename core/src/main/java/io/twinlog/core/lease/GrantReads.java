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
    private final Map<UUID, LastGrant> possible = new HashMap<>();

    /** Without the reads of earlier releases, which do not say what they are for. */
    private final Map<UUID, LastGrant> certain = new HashMap<>();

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
            possible.clear();
            certain.clear();
        }
        return tookOver;
    }

    /** @param calls all that share this read */
    public void read(List<Link> links, List<Store.ReadLinks> calls, long nowNanos) {
        List<UUID> present = links.stream().map(link -> link.spec().id()).toList();
        possible.keySet().retainAll(present);
        certain.keySet().retainAll(present);
        for (Link link : links) {
            calls.forEach(call -> note(link, call, nowNanos));
        }
    }

    private void note(Link link, Store.ReadLinks call, long nowNanos) {
        UUID id = link.spec().id();
        AskStandby ask = call.ask();
        if (!call.explained() && link.phase().mirrors()) {
            last(possible, id).granted(nowNanos, 0);
        } else if (ask != null && ask.link().equals(id) && LeaseRules.standbyGrants(link.state(), ask)) {
            last(possible, id).granted(nowNanos, ask.leaseMs());
            last(certain, id).granted(nowNanos, ask.leaseMs());
        }
    }

    public LeaseCalls.Quiet quiet(UUID link, long nowNanos) {
        LastGrant any = last(possible, link);
        return new LeaseCalls.Quiet(
                any.quietMs(nowNanos), any.leftMs(nowNanos), last(certain, link).quietMs(nowNanos));
    }

    private LastGrant last(Map<UUID, LastGrant> grants, UUID link) {
        return grants.computeIfAbsent(link, unknown -> new LastGrant(activeNanos));
    }
}
