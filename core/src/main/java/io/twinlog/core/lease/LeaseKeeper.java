package io.twinlog.core.lease;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.Done;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.NoAnswer;
import io.twinlog.core.call.Store;
import io.twinlog.core.lease.LeaseCalls.AskStandby;
import io.twinlog.core.lease.LeaseCalls.AskWitness;
import io.twinlog.core.lease.LeaseCalls.Grant;
import io.twinlog.core.lease.LeaseCalls.Seat;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.ZeroLoss;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * One broker's part in leases: it renews its own, and grants the other cluster's.
 *
 * <p>The witness is asked first, since its answer costs nothing. The standby and the own controller must read their
 * metadata logs, so they are asked only while the witness is not granting.
 */
public final class LeaseKeeper {
    private static final Duration IDLE_TICK = Duration.ofMillis(500);
    private static final Duration ASK_TIMEOUT = Duration.ofSeconds(3);

    /** A lone writer asks its controller this often in any case, so that a rolling restart keeps {@link OwnGrants}. */
    private static final int TICKS_A_REMINDER = 2;

    /**
     * @param version of the link when it was asked for
     * @param held what the grantor was told that this broker holds
     */
    private record Lease(int generation, long untilNanos, long version, ZeroLoss held) {
        Lease later(Lease other) {
            if (generation != other.generation) {
                return generation > other.generation ? this : other;
            }
            Lease newer = version > other.version ? this : other;
            long until = untilNanos - other.untilNanos > 0 ? untilNanos : other.untilNanos;
            return new Lease(generation, until, newer.version, newer.held);
        }
    }

    private final Network network;
    private final Loop loop;
    private final LocalCluster cluster;
    private final Map<UUID, Lease> leases = new ConcurrentHashMap<>();
    /** The links whose last request the witness has granted. */
    private final Set<UUID> witnessGranted = ConcurrentHashMap.newKeySet();

    private final Map<UUID, LeaseCalls.Alone> alone = new ConcurrentHashMap<>();
    private final Map<UUID, Long> askedAtVersion = new HashMap<>();
    private final Map<UUID, Long> promotingSinceNanos = new HashMap<>();
    private final List<Runnable> listeners = new CopyOnWriteArrayList<>();
    private long ticks;

    public LeaseKeeper(Network network, Loop loop, LocalCluster cluster) {
        this.network = network;
        this.loop = loop;
        this.cluster = cluster;
    }

    /** Whether this broker may, at this instant, write the link's generation. For any thread; it takes no lock. */
    public boolean holds(UUID link, int generation) {
        Lease lease = leases.get(link);
        return lease != null && lease.generation() == generation && lease.untilNanos() - loop.nanos() > 0;
    }

    /** How much longer {@link #holds} stays true, unless the lease is renewed. */
    public Duration left(UUID link, int generation) {
        Lease lease = leases.get(link);
        return lease != null && lease.generation() == generation
                ? Duration.ofNanos(Math.max(0, lease.untilNanos() - loop.nanos()))
                : Duration.ZERO;
    }

    /**
     * What this broker must hold back until the standby has it. The lease decides and not the metadata, since a grantor
     * must know of each change first. Without one, it cannot tell what it was last bound to. For any thread.
     */
    public ZeroLoss held(Link link) {
        Lease lease = leases.get(link.spec().id());
        if (lease != null && lease.generation() == link.generation()) {
            return lease.held();
        }
        Protection protection = link.state().protection();
        return protection.stage() == Protection.Stage.HOLDING
                ? link.spec().zeroLoss()
                : protection.equals(Protection.NONE) ? ZeroLoss.NONE : ZeroLoss.ALL;
    }

    /** Calls back, on any thread, when {@link #held} may have changed. */
    public void onChange(Runnable listener) {
        listeners.add(listener);
    }

    /** Fails at once if it must be asked again. */
    public Done confirm(LeaseCalls.ConfirmLease call) {
        Lease lease = leases.get(call.link().id());
        if (lease == null || lease.version() < call.link().version()) {
            throw new NoAnswer("it has no new lease yet");
        }
        return Done.DONE;
    }

    public void start() {
        loop.execute(this::tick);
    }

    /** Asks at once in each new state. For any thread. */
    public void metadataChanged() {
        loop.execute(() -> {
            for (Link link : cluster.links()) {
                if (link.state().version()
                        != askedAtVersion.getOrDefault(link.spec().id(), 0L)) {
                    witnessGranted.remove(link.spec().id());
                    renew(link);
                }
            }
        });
    }

    /** The read begins after the request was made, which orders a grant with any seal in the same metadata log. */
    public CompletableFuture<Grant> grant(AskStandby ask) {
        return network.call(Address.CONTROLLER, new Store.ReadLinks(true, ask, null), ASK_TIMEOUT)
                .thenApply(read -> new Grant(shows(read, ask.link(), own -> LeaseRules.standbyGrants(own, ask))));
    }

    private void tick() {
        loop.schedule(
                cluster.links().stream()
                        .map(link -> LeaseRules.renewal(link.spec()))
                        .min(Duration::compareTo)
                        .orElse(IDLE_TICK),
                this::tick);
        ticks++;
        Set<UUID> present = new HashSet<>();
        for (Link link : cluster.links()) {
            present.add(link.spec().id());
            renew(link);
        }
        leases.keySet().retainAll(present);
        witnessGranted.retainAll(present);
        askedAtVersion.keySet().retainAll(present);
        alone.keySet().retainAll(present);
        promotingSinceNanos.keySet().retainAll(present);
    }

    private void renew(Link link) {
        if (!LeaseRules.wantsLease(link.state()) || isStuckInSwitchover(link)) {
            return;
        }
        LinkSpec spec = link.spec();
        Ticket ticket = link.state().ticket();
        askedAtVersion.put(spec.id(), link.state().version());
        long leaseMs = spec.failover().leaseMs();
        Integer holdingSince = link.state().holdingSince();
        Lease asked = new Lease(
                ticket.generation(),
                loop.nanos() + leaseMs * 1_000_000,
                link.state().version(),
                holdingSince == null ? ZeroLoss.NONE : spec.zeroLoss());
        Consumer<Grant> keep = grant -> {
            if (grant.granted()) {
                Lease before = leases.get(spec.id());
                leases.merge(spec.id(), asked, Lease::later);
                if (before == null || before.version() < asked.version()) {
                    listeners.forEach(Runnable::run);
                }
            }
        };
        boolean needed = !witnessGranted.remove(spec.id());
        if (needed) {
            network.call(Address.peer(spec), new AskStandby(spec.id(), ticket, leaseMs, holdingSince), ASK_TIMEOUT)
                    .thenAccept(keep);
        }
        if (link.state().arming().grantsItself() && (needed || ticks % TICKS_A_REMINDER == 0)) {
            askOwnController(spec.id(), ticket).thenAccept(keep);
        }
        AskWitness ask = new AskWitness(Seat.of(link), spec.peerClusterId(), ticket, leaseMs, holdingSince);
        network.call(new Address.Witness(spec.witness()), ask, ASK_TIMEOUT).thenAccept(keep.andThen(grant -> {
            if (grant.granted()) {
                witnessGranted.add(spec.id());
            }
        }));
    }

    private boolean isStuckInSwitchover(Link link) {
        if (link.phase() != Phase.PROMOTING || link.state().arming() != Arming.ARMED) {
            promotingSinceNanos.remove(link.spec().id());
            return false;
        }
        long since = promotingSinceNanos.computeIfAbsent(link.spec().id(), id -> loop.nanos());
        return loop.nanos() - since > LeaseRules.LEASED_PROMOTION.toNanos();
    }

    private CompletableFuture<Grant> askOwnController(UUID id, Ticket ticket) {
        return network.call(Address.CONTROLLER, new Store.ReadLinks(true, null, alone.get(id)), ASK_TIMEOUT)
                .thenApply(read -> {
                    boolean granted =
                            read.allowsOwnGrants(id) && shows(read, id, own -> LeaseRules.ownGrants(own, ticket));
                    if (granted) {
                        alone.put(id, new LeaseCalls.Alone(id, ticket));
                    }
                    return new Grant(granted);
                });
    }

    private static boolean shows(Store.Links read, UUID id, Predicate<LinkState> rule) {
        return read.links().stream().anyMatch(link -> link.spec().id().equals(id) && rule.test(link.state()));
    }
}
