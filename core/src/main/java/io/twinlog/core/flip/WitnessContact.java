package io.twinlog.core.flip;

import io.twinlog.core.call.Address;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.call.LeaseCalls.Standing;
import io.twinlog.core.call.LeaseCalls.TellWitness;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Ticket;
import io.twinlog.core.link.WitnessPin;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A driver's calls to one link's witness, and what that last answered. */
final class WitnessContact {
    /** Covers the storing of one state. */
    private static final Duration A_MOMENT = Duration.ofMillis(250);

    private static final Duration LAST_SEAL_PAUSE = Duration.ofSeconds(5);
    private static final Duration LAST_SEAL_PATIENCE = Duration.ofHours(24);

    final Line line;

    private final Site site;
    private final Sightings sightings;
    private final Runnable onNews;
    private final WitnessRoute witnessRoute;
    private final WitnessBoots boots;
    private final Set<UUID> sealsSent = new HashSet<>();
    private @Nullable Standing standing;
    /** What the call that it last answered was about. */
    private @Nullable TellWitness told;

    private @Nullable Long witnessesDifferSince;
    private boolean witnessesDiffer;

    WitnessContact(Site site, Sightings sightings, Runnable onNews) {
        this.site = site;
        this.sightings = sightings;
        this.onNews = onNews;
        line = new Line(site.loop::nanos);
        witnessRoute = new WitnessRoute(site);
        boots = new WitnessBoots(site.loop::nanos);
    }

    /**
     * Nobody else will end a deleted link's last generation, in which a backup could get leases. The seal does no harm to a
     * later one, and the witness still tells an old writer that it is deposed.
     */
    static void sealDeleted(Site site, Link deleted) {
        Ticket sealed = new Ticket(deleted.generation() + 1, 0);
        TellWitness call = new TellWitness(LeaseCalls.Seat.of(deleted), site.cluster.clusterId(), sealed, false, null);
        insist(
                site,
                new Address.Witness(deleted.spec().witness()),
                call,
                LAST_SEAL_PATIENCE.dividedBy(LAST_SEAL_PAUSE));
    }

    private static void insist(Site site, Address witness, TellWitness call, long tries) {
        site.call(witness, call, Site.QUICK).whenComplete((standing, silence) -> {
            if (silence != null && tries > 1) {
                site.loop.schedule(LAST_SEAL_PAUSE, () -> insist(site, witness, call, tries - 1));
            }
        });
    }

    /** Its last answer; null if it is silent. */
    @Nullable
    Standing standing() {
        return line.answers() ? standing : null;
    }

    Ticket floor() {
        return standing == null ? Ticket.LOWEST : standing.floor();
    }

    /** Whether the witness would grant this cluster a lease. */
    boolean knowsPeer(Link link) {
        return line.answers()
                && standing != null
                && standing.heard().contains(link.spec().peerClusterId());
    }

    @Nullable
    UUID boot() {
        return line.answers() && standing != null ? standing.boot() : null;
    }

    /** Whether the clusters were seen to reach two witnesses, for longer than a restart of one would explain. */
    boolean isOneOfTwo() {
        return witnessesDiffer || boots.alternate();
    }

    /** The other cluster's pin in this generation, as the witness last passed it on. */
    @Nullable
    WitnessPin relayedPin(Link own) {
        boolean current = told != null
                && told.seat().equals(LeaseCalls.Seat.of(own))
                && told.floor().generation() == own.generation();
        return current && standing != null ? standing.peersPin() : null;
    }

    void compareWith(@Nullable UUID peersBoot) {
        UUID boot = boot();
        if (boot == null || peersBoot == null || boot.equals(peersBoot)) {
            witnessesDifferSince = null;
        } else if (witnessesDifferSince == null) {
            witnessesDifferSince = site.loop.nanos();
        }
        witnessesDiffer =
                witnessesDifferSince != null && site.loop.nanos() - witnessesDifferSince > Line.RECENT.toNanos();
    }

    /** The time since the witness last renewed a lease of the other cluster; null if it does not answer. */
    @Nullable
    Long quietMs() {
        return line.answers() && standing != null ? standing.quietMs() : null;
    }

    /** Raises the witness's floor to this state's ticket. */
    CompletableFuture<Standing> tell(Link own) {
        return tell(own, null);
    }

    /** The same, unless it has only just answered that. For a seal whose conditions the witness checks itself. */
    CompletableFuture<Standing> recall(Link own) {
        return standing != null
                        && told != null
                        && line.answeredWithin(A_MOMENT)
                        && told.seat().equals(LeaseCalls.Seat.of(own))
                        && told.floor().equals(own.state().ticket())
                ? CompletableFuture.completedFuture(standing)
                : tell(own);
    }

    /** The same, unless it has only just raised its floor that far for a hold of this driver's. */
    CompletableFuture<Standing> recallSeal(Link promoting) {
        return standing != null && line.answeredWithin(A_MOMENT) && hasSealed(promoting, standing)
                ? CompletableFuture.completedFuture(standing)
                : tell(promoting);
    }

    /** Whether the witness has ended this generation for a hold of this driver's. */
    boolean hasSealed(Link own, Standing witness) {
        return sealsSent.contains(witness.sealedFor()) && witness.floor().generation() == own.generation() + 1;
    }

    /** A seal whose answer is lost deposes a writer that still reaches the witness. So the second try goes that way too. */
    CompletableFuture<Standing> seal(Link own, LeaseCalls.Seal seal) {
        sealsSent.add(seal.hold());
        TellWitness call = TellWitness.of(own, site.cluster.clusterId(), null)
                .sealing(seal)
                .after(last());
        return send(own, call).exceptionallyCompose(lost -> {
            CompletableFuture<Standing> relayed =
                    site.call(Address.peer(own.spec()), new DriverCalls.RelayToWitness(call), Site.QUICK);
            return send(own, call).exceptionallyCompose(again -> relayed);
        });
    }

    private LeaseCalls.@Nullable Serial last() {
        return standing == null ? null : standing.serial();
    }

    private CompletableFuture<Standing> tell(Link own, @Nullable UUID boot) {
        // A promotion's ticket is already of the next generation, which has no stamp yet.
        long stamp = own.state().ticket().generation() == own.generation() ? site.stamp(own) : 0;
        return send(
                own,
                TellWitness.of(own, site.cluster.clusterId(), boot)
                        .stamped(stamp)
                        .after(last()));
    }

    private CompletableFuture<Standing> send(Link own, TellWitness call) {
        long askedNanos = site.loop.nanos();
        return line.watch(witnessRoute.tell(own, call)).thenApply(answer -> {
            boots.answered(call.seat(), answer.boot(), askedNanos);
            told = call;
            standing = answer;
            sightings.witnessAnswered(answer.quietMs());
            site.link(own.spec().id()).ifPresent(now -> site.oldMetadata.witnessAnswered(now, answer));
            onNews.run();
            return answer;
        });
    }

    /** Also introduces this cluster to a witness that does not know it. That waits during a hold, since it may have forgotten its seal. */
    void refresh(Link own) {
        tell(own).thenAccept(answer -> {
            if (!answer.heard().contains(site.cluster.clusterId())) {
                site.read(own.spec().id())
                        .thenAccept(now -> now.filter(fresh -> fresh.state().hold() == null)
                                .ifPresent(fresh -> tell(fresh, answer.boot())));
            }
        });
    }
}
