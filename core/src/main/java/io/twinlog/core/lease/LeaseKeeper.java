package io.twinlog.core.lease;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.AskStandby;
import io.twinlog.core.call.LeaseCalls.AskWitness;
import io.twinlog.core.call.LeaseCalls.Grant;
import io.twinlog.core.call.LeaseCalls.Seat;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Loop;
import io.twinlog.core.call.Network;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Protection;
import io.twinlog.core.link.Stamps;
import io.twinlog.core.link.Ticket;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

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
    /** A grant that took longer may run out before the next one, so the standby is asked as well. */
    private static final int PROMPT_TICKS = 2;

    /** It ends by either clock, since a suspended machine's monotonic one may have stood still. */
    private record Lease(int generation, long untilNanos, long untilWallMillis) {
        long leftNanos(Loop clocks) {
            return Math.min(
                    untilNanos - clocks.nanos(), TimeUnit.MILLISECONDS.toNanos(untilWallMillis - clocks.wallMillis()));
        }

        Lease later(Lease other) {
            boolean mine =
                    generation != other.generation ? generation > other.generation : untilNanos - other.untilNanos > 0;
            return mine ? this : other;
        }
    }

    /** The latest lease whose grantor was told that this broker may go beyond its receipts. */
    private record Degraded(Ticket ticket, long untilNanos) {
        Degraded later(Degraded other) {
            boolean mine =
                    ticket.equals(other.ticket) ? untilNanos - other.untilNanos > 0 : ticket.atLeast(other.ticket);
            return mine ? this : other;
        }
    }

    private final Network network;
    private final Loop loop;
    private final LocalCluster cluster;
    private final ConfirmedPins pins;
    private final Map<UUID, Lease> leases = new ConcurrentHashMap<>();
    private final Map<UUID, Degraded> degraded = new ConcurrentHashMap<>();
    /** The links whose last request the witness has granted promptly. */
    private final Set<UUID> witnessGranted = ConcurrentHashMap.newKeySet();

    private final Map<UUID, LeaseCalls.Alone> alone = new ConcurrentHashMap<>();
    private final Map<UUID, LeaseCalls.Serial> serials = new ConcurrentHashMap<>();
    private final Map<UUID, Long> askedAtVersion = new HashMap<>();
    private volatile Runnable onGained = () -> {};
    private volatile ObjLongConsumer<Link> onStamp = (link, stamp) -> {};
    private volatile Runnable onPassing = () -> {};
    private volatile Consumer<Link> onDegradedWriter = link -> {};
    private long ticks;

    public LeaseKeeper(Network network, Loop loop, LocalCluster cluster) {
        this.network = network;
        this.loop = loop;
        this.cluster = cluster;
        pins = new ConfirmedPins(
                loop::nanos, () -> network.call(Address.CONTROLLER, new Store.ReadLinks(), ASK_TIMEOUT));
    }

    /** Whether this broker may, at this instant, write the link's generation. For any thread; it takes no lock. */
    public boolean holds(UUID link, int generation) {
        Lease lease = leases.get(link);
        return lease != null && lease.generation() == generation && lease.leftNanos(loop) > 0;
    }

    /** How much longer {@link #holds} stays true, unless the lease is renewed. */
    public Duration left(UUID link, int generation) {
        Lease lease = leases.get(link);
        return lease != null && lease.generation() == generation
                ? Duration.ofNanos(Math.max(0, lease.leftNanos(loop)))
                : Duration.ZERO;
    }

    /**
     * Whether this broker of the writer may, at this instant, answer what the standby lacks. Its metadata alone cannot allow
     * that, since a grantor must know first. For any thread; it takes no lock.
     *
     * @param link as this broker sees it now
     */
    public boolean mayPass(Link link) {
        Protection protection = link.state().protection();
        boolean synchronous = link.spec().synchronous();
        if (!synchronous && protection.equals(Protection.NONE)) {
            return true;
        }
        Degraded lease = degraded.get(link.spec().id());
        return lease != null
                && protection.degraded()
                && lease.ticket().generation() == link.generation()
                && lease.ticket().term() >= protection.sinceTerm()
                && (!synchronous || (link.state().inOffice() && lease.untilNanos() - loop.nanos() > 0));
    }

    /** The listener hears, on any thread, of each grant that makes {@link #mayPass} true. */
    public void onPassing(Runnable listener) {
        onPassing = listener;
    }

    /** The listener hears, on any thread, of a standby that was asked for a degraded lease and still calls itself level. */
    public void onDegradedWriter(Consumer<Link> listener) {
        onDegradedWriter = listener;
    }

    /** The listener hears, on any thread, of each grant to a broker that had no lease. */
    public void onGained(Runnable listener) {
        onGained = listener;
    }

    /** The listener hears, on any thread, the standby's stamp that comes with a grant, before that lease counts. */
    public void onStamp(ObjLongConsumer<Link> listener) {
        onStamp = listener;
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
                .thenApply(read -> {
                    find(read, ask.link(), own -> LeaseRules.mustDegradeFirst(own, ask))
                            .ifPresent(onDegradedWriter);
                    Optional<LinkState> granting = find(read, ask.link(), own -> LeaseRules.standbyGrants(own, ask))
                            .map(Link::state);
                    UUID relied = granting.filter(own ->
                                    own.arming() == Arming.ARMED && own.pin().next() == null)
                            .map(own -> own.pin().boot())
                            .orElse(null);
                    return new Grant(granting.isPresent(), stamp(ask), relied, null);
                });
    }

    private @Nullable Long stamp(AskStandby ask) {
        return cluster.links().stream()
                .filter(link -> link.spec().id().equals(ask.link())
                        && link.generation() == ask.ticket().generation())
                .map(link -> Stamps.latest(cluster.attachmentNames(link.name()), link.generation()))
                .findFirst()
                .orElse(null);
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
        degraded.keySet().retainAll(present);
        pins.retain(present);
        witnessGranted.retainAll(present);
        askedAtVersion.keySet().retainAll(present);
        alone.keySet().retainAll(present);
        serials.keySet().retainAll(present);
    }

    private void renew(Link link) {
        if (!LeaseRules.wantsLease(link.state())) {
            return;
        }
        LinkSpec spec = link.spec();
        Ticket ticket = link.state().ticket();
        askedAtVersion.put(spec.id(), link.state().version());
        long leaseMs = spec.failover().leaseMs();
        long askedNanos = loop.nanos();
        Lease asked = new Lease(ticket.generation(), askedNanos + leaseMs * 1_000_000, loop.wallMillis() + leaseMs);
        boolean holding = link.state().protection().holdingSince() != null;
        Consumer<Grant> keep = grant -> {
            if (grant.granted()) {
                if (grant.stamp() != null && ticket.generation() == link.generation()) {
                    onStamp.accept(link, grant.stamp());
                }
                boolean held = holds(spec.id(), asked.generation());
                leases.merge(spec.id(), asked, Lease::later);
                if (!held) {
                    onGained.run();
                }
                if (!holding && !link.state().stopping()) {
                    keepDegraded(link, new Degraded(ticket, asked.untilNanos()));
                }
            }
        };
        boolean needed = !witnessGranted.remove(spec.id());
        if (needed) {
            network.call(Address.peer(spec), new AskStandby(spec.id(), ticket, leaseMs, holding), ASK_TIMEOUT)
                    .thenAccept(keep.andThen(grant -> pins.confirm(link, grant.boot(), askedNanos)));
        }
        if (link.state().arming().grantsItself() && (needed || ticks % TICKS_A_REMINDER == 0)) {
            askOwnController(spec.id(), ticket).thenAccept(keep);
        }
        AskWitness ask =
                new AskWitness(Seat.of(link), spec.peerClusterId(), ticket, leaseMs, holding, serials.get(spec.id()));
        network.call(new Address.Witness(spec.witness()), ask, ASK_TIMEOUT)
                .thenAcceptBoth(pins.stands(link), (grant, pinned) -> {
                    if (grant.serial() != null) {
                        serials.put(spec.id(), grant.serial());
                    }
                    if (grant.granted() && pinned && link.state().pin().admits(grant.boot())) {
                        keep.accept(grant);
                        if (loop.nanos() - askedNanos < LeaseRules.renewal(spec).toNanos() * PROMPT_TICKS) {
                            witnessGranted.add(spec.id());
                        }
                    }
                });
    }

    private void keepDegraded(Link link, Degraded lease) {
        boolean passed = mayPass(link);
        degraded.merge(link.spec().id(), lease, Degraded::later);
        if (!passed) {
            onPassing.run();
        }
    }

    private CompletableFuture<Grant> askOwnController(UUID id, Ticket ticket) {
        return network.call(Address.CONTROLLER, new Store.ReadLinks(true, null, alone.get(id)), ASK_TIMEOUT)
                .thenApply(read -> {
                    boolean granted = read.allowsOwnGrants(id)
                            && find(read, id, own -> LeaseRules.ownGrants(own, ticket))
                                    .isPresent();
                    if (granted) {
                        alone.put(id, new LeaseCalls.Alone(id, ticket));
                    }
                    return new Grant(granted);
                });
    }

    private static Optional<Link> find(Store.Links read, UUID id, Predicate<LinkState> rule) {
        return read.links().stream()
                .filter(link -> link.spec().id().equals(id) && rule.test(link.state()))
                .findFirst();
    }
}
