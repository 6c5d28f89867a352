package io.twinlog.core.flip;

import io.twinlog.core.Call;
import io.twinlog.core.call.LeaseCalls;
import io.twinlog.core.lease.LeaseKeeper;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * Any start may be from a backup, so a broker serves the links that it starts with only once another party confirms them.
 * A deposed writer counts as a standby. See journal/metadata-that-may-be-old.md.
 *
 * <pre>
 * either side  its own lease: a grant names the standby's stamp, and a cluster that restarts as a whole gives itself none
 * a standby    the other cluster's permissions have been copied afresh
 * a standby    it has the stamp that the witness expects of it, in the generation that it started in, on disks that are current
 * a standby    a fellow broker is confirmed
 * </pre>
 */
public final class OldMetadata {
    private final Site site;
    private final LeaseKeeper leases;
    private final Set<UUID> unconfirmed = ConcurrentHashMap.newKeySet();
    private final Map<UUID, Integer> generationsAtStart = new ConcurrentHashMap<>();
    private final Set<UUID> doubtedDisks = ConcurrentHashMap.newKeySet();
    private volatile boolean started;

    /** To any broker of this cluster. */
    public record AskIfConfirmed(UUID link) implements Call<Confirmed> {}

    /** @param offset of the metadata log, from which on that holds; null if the broker is not confirmed */
    public record Confirmed(@Nullable Long offset) {}

    OldMetadata(Site site, LeaseKeeper leases) {
        this.site = site;
        this.leases = leases;
    }

    /** Before the broker serves anyone. Only the first call counts. */
    public void startedWith(List<Link> links) {
        if (!started) {
            links.forEach(link -> unconfirmed.add(link.spec().id()));
            links.forEach(link -> generationsAtStart.put(link.spec().id(), link.generation()));
            started = true;
            site.loop.execute(this::askFellows);
        }
    }

    /** The stamp stands still behind a cut line, while the standby still takes denials. For any thread. */
    public void disksAreCurrent(Link link, boolean proven) {
        if (proven) {
            doubtedDisks.remove(link.spec().id());
        } else {
            doubtedDisks.add(link.spec().id());
        }
    }

    /** Cheap, and for any thread. */
    public boolean includes(Link link) {
        UUID id = link.spec().id();
        if (unconfirmed.contains(id) && leases.holds(id, link.state().ticket().generation())) {
            unconfirmed.remove(id);
        }
        return !started || unconfirmed.contains(id);
    }

    /** False if no link is included. Cheap, and for any thread. */
    public boolean includesAny() {
        return !started || !unconfirmed.isEmpty();
    }

    /** This broker has applied what that cluster has just offered. For any thread. */
    public void permissionsCopied(String peerClusterId) {
        site.cluster.links().stream()
                .filter(link -> link.spec().peerClusterId().equals(peerClusterId))
                .forEach(this::confirmStandby);
    }

    /** A backup takes a later generation from the writer's news, and then has that one's first stamp like any standby. */
    void witnessAnswered(Link link, LeaseCalls.Standing witness) {
        Long expected = witness.standbyStamp();
        if (expected != null
                && link.phase().mirrors()
                && !doubtedDisks.contains(link.spec().id())
                && generationsAtStart.getOrDefault(link.spec().id(), -1) == link.generation()
                && witness.floor().generation() == link.generation()
                && site.stamp(link) >= expected) {
            confirmStandby(link);
        }
    }

    /** So a rolling restart needs no other site. */
    void askFellows() {
        for (UUID id : unconfirmed) {
            Link link = site.link(id).orElse(null);
            if (link == null) {
                unconfirmed.remove(id);
            } else if (includes(link) && !link.state().inOffice()) {
                Rounds.ask(site, new AskIfConfirmed(id), Site.QUICK, said -> heard(id, said), () -> false);
            }
        }
    }

    Confirmed answer(AskIfConfirmed call) {
        boolean confirmed = started && site.link(call.link()).isPresent() && !unconfirmed.contains(call.link());
        return new Confirmed(confirmed ? site.cluster.metadataOffset() : null);
    }

    private void heard(UUID id, Confirmed fellow) {
        Long offset = fellow.offset();
        if (offset != null) {
            site.await(() -> site.cluster.metadataOffset() >= offset, Site.QUICK)
                    .thenAccept(reached -> site.link(id).filter(link -> reached).ifPresent(this::confirmStandby));
        }
    }

    /** A writer's broker learns only from its own lease whether its cluster lacks the standby's stamp. */
    private void confirmStandby(Link link) {
        if (!link.state().inOffice()) {
            unconfirmed.remove(link.spec().id());
        }
    }
}
