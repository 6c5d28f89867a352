package io.twinlog.core.lease;

import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Ticket;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;

/**
 * The tickets under which a controller's cluster may grant its own leases. Any disk may be a backup, so that right is
 * never stored: a commit gives it, brokers hand it to each new controller, and it ends with the last process that knew.
 * For one thread.
 */
public final class OwnGrants {
    private final Map<UUID, Ticket> tickets = new HashMap<>();

    /** For a controller that takes over. Its own last commit may have been lost. */
    public void forget() {
        tickets.clear();
    }

    /** For a commit that is being applied. */
    public void committed(Store.CommitLink commit) {
        if (commit.alone() != null) {
            tickets.put(commit.expected().id(), commit.alone());
        }
    }

    /** The links that may grant their own leases, as far as these calls and all earlier ones show. */
    public Set<UUID> read(List<Link> links, List<Store.ReadLinks> calls) {
        tickets.keySet().retainAll(links.stream().map(link -> link.spec().id()).toList());
        Set<UUID> alone = new HashSet<>();
        for (Link link : links) {
            UUID id = link.spec().id();
            Ticket ticket = link.state().ticket();
            LeaseCalls.Alone current = new LeaseCalls.Alone(id, ticket);

            if (LeaseRules.ownGrants(link.state(), ticket)
                    && (ticket.equals(tickets.get(id))
                            || calls.stream().anyMatch(call -> current.equals(call.alone())))) {
                tickets.put(id, ticket);
                alone.add(id);
            }
        }
        return alone;
    }
}
