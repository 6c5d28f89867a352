package io.twinlog.core.lease;

import io.twinlog.core.lease.LeaseCalls.AskWitness;
import io.twinlog.core.lease.LeaseCalls.Grant;
import io.twinlog.core.lease.LeaseCalls.Seat;
import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.lease.LeaseCalls.TellWitness;
import io.twinlog.core.link.Ticket;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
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
    private final Map<Seat, Standing> seats = new LinkedHashMap<>(16, 0.75f, true);

    public WitnessLedger(Supplier<UUID> randomIds) {
        this.randomIds = randomIds;
    }

    public synchronized Grant ask(AskWitness ask) {
        Standing standing = seats.get(ask.seat());
        return new Grant(standing != null
                && standing.heard().contains(ask.peerClusterId())
                && ask.ticket().atLeast(standing.floor()));
    }

    public synchronized Standing tell(TellWitness told) {
        Standing before = seats.get(told.seat());
        if (before == null) {
            before = new Standing(randomIds.get(), Ticket.LOWEST, Set.of(), Ticket.LOWEST);
        }
        Set<String> heard = new HashSet<>(before.heard());
        if (before.boot().equals(told.boot()) && heard.size() < CLUSTERS_PER_LINK) {
            heard.add(told.clusterId());
        }
        Standing after = new Standing(
                before.boot(),
                before.floor().max(told.floor()),
                Set.copyOf(heard),
                told.alone() ? before.aloneAt().max(told.floor()) : before.aloneAt());
        seats.put(told.seat(), after);
        if (seats.size() > MAX_SEATS) {
            seats.remove(seats.keySet().iterator().next());
        }
        return after;
    }
}
