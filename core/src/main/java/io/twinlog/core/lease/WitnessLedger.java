package io.twinlog.core.lease;

import io.twinlog.core.lease.LeaseCalls.AskWitness;
import io.twinlog.core.lease.LeaseCalls.Grant;
import io.twinlog.core.lease.LeaseCalls.Seat;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseCalls.TellWitness;
import io.twinlog.core.link.Ticket;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.LongSupplier;
import java.util.function.Supplier;

/**
 * The witness's whole logic. It keeps nothing on disk, because a disk could be old: it seals at once, and grants to a
 * cluster only after the other one has told this very boot where the floor is.
 */
public final class WitnessLedger {
    /** Forgetting a link is as safe as a restart, so the one that has been quiet longest makes room. */
    static final int MAX_SEATS = 10_000;

    private static final int CLUSTERS_PER_LINK = 2;

    private final Supplier<UUID> randomIds;
    private final LongSupplier nanos;
    private final Map<Seat, Entry> seats = new LinkedHashMap<>(16, 0.75f, true);

    private static final class Entry {
        final UUID boot;
        /** An earlier boot may have granted until then. */
        final long bootNanos;
        /** For each cluster that has introduced itself, when the other one was last granted a lease. */
        final Map<String, LastGrant> heard = new HashMap<>();

        Ticket floor = Ticket.LOWEST;
        Ticket aloneAt = Ticket.LOWEST;

        Entry(UUID boot, long bootNanos) {
            this.boot = boot;
            this.bootNanos = bootNanos;
        }
    }

    /** @param nanos a monotonic clock */
    public WitnessLedger(Supplier<UUID> randomIds, LongSupplier nanos) {
        this.randomIds = randomIds;
        this.nanos = nanos;
    }

    public synchronized Grant ask(AskWitness ask) {
        Entry seat = seats.get(ask.seat());
        LastGrant last = seat == null ? null : seat.heard.get(ask.peerClusterId());
        if (seat == null || last == null || !ask.ticket().atLeast(seat.floor)) {
            return new Grant(false);
        }
        last.granted(nanos.getAsLong(), ask.leaseMs());
        return new Grant(true);
    }

    public synchronized Standing tell(TellWitness told) {
        long now = nanos.getAsLong();
        Entry seat = seats.computeIfAbsent(told.seat(), unknown -> new Entry(randomIds.get(), now));
        seat.floor = seat.floor.max(told.floor());
        if (told.alone()) {
            seat.aloneAt = seat.aloneAt.max(told.floor());
        }
        if (seat.boot.equals(told.boot()) && seat.heard.size() < CLUSTERS_PER_LINK) {
            seat.heard.putIfAbsent(told.clusterId(), new LastGrant(seat.bootNanos));
        }
        if (seats.size() > MAX_SEATS) {
            seats.remove(seats.keySet().iterator().next());
        }
        LastGrant last = seat.heard.getOrDefault(told.clusterId(), new LastGrant(seat.bootNanos));
        return new Standing(
                seat.boot,
                seat.floor,
                Set.copyOf(seat.heard.keySet()),
                seat.aloneAt,
                last.quietMs(now),
                last.leftMs(now));
    }
}
