package io.twinlog.core.flip;

import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;

/** The pilot of each link, for as long as this broker is the driver. */
final class Pilots {
    final PauseWatch pauses;
    final TransferEndings endings;
    private final MissedMoves missedMoves;

    private final Site site;
    private final Driver.Archive archive;
    private final Deputy deputy;
    private final Map<UUID, Pilot> pilots = new LinkedHashMap<>();

    Pilots(Site site, Driver.Archive archive) {
        this.site = site;
        this.archive = archive;
        deputy = new Deputy(site);
        pauses = new PauseWatch(site);
        endings = new TransferEndings(site, this::contacts);
        missedMoves = new MissedMoves(site, this::contacts);
    }

    Pilot of(Link link) {
        return pilots.computeIfAbsent(link.spec().id(), id -> new Pilot(site, id, archive, pauses));
    }

    Contacts contacts(Link link) {
        return of(link).contacts;
    }

    void drive(boolean heartbeat) {
        pauses.observe();
        if (heartbeat) {
            deputy.check();
        }
        List<Link> links = site.cluster.links().stream()
                .filter(link -> site.cluster.isDriver() || deputy.drives(link))
                .toList();
        for (UUID id : List.copyOf(pilots.keySet())) {
            if (links.stream().noneMatch(link -> link.spec().id().equals(id))) {
                Objects.requireNonNull(pilots.remove(id)).stop();
            }
        }
        links.forEach(link -> of(link).drive(link, heartbeat));
        if (heartbeat && site.cluster.isDriver()) {
            endings.tend();
            missedMoves.tend();
        }
        site.signal();
    }

    Store.Links peerLinks() {
        return new Store.Links(site.cluster.links().stream()
                .map(link -> contacts(link).peer())
                .filter(Objects::nonNull)
                .toList());
    }
}
