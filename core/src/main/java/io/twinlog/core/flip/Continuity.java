package io.twinlog.core.flip;

import static java.util.concurrent.CompletableFuture.completedFuture;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/**
 * Whether a standby's stored LEVEL still describes its disks. A backup says LEVEL too, and so does a cluster that has lost
 * its power. So that knowledge is never stored: the broker that stores LEVEL has it, the others get it from a broker that
 * has it, and it ends with the last of those processes.
 */
final class Continuity {
    private final Site site;
    private final Set<UUID> known = new HashSet<>();

    Continuity(Site site) {
        this.site = site;
    }

    boolean holds(UUID link) {
        return known.contains(link);
    }

    void committed(Transitions.Move move) {
        if (isLevel(move.to()) && !isLevel(move.from())) {
            known.add(move.to().spec().id());
        }
    }

    /** Runs in every broker, so that a rolling restart keeps the knowledge. */
    void spread() {
        List<Link> links = site.cluster.links();
        known.retainAll(links.stream().map(link -> link.spec().id()).toList());
        links.stream().filter(Continuity::isLevel).forEach(this::learn);
    }

    /** Never fails. */
    CompletableFuture<Boolean> learn(Link link) {
        UUID id = link.spec().id();
        return holds(id)
                ? completedFuture(true)
                : Rounds.ask(site, new DriverCalls.AskLogs(id), Site.QUICK, logs -> heard(id, logs), () -> holds(id))
                        .handle((done, failure) -> holds(id));
    }

    void heard(UUID link, DriverCalls.LogsState logs) {
        if (logs.continuous()) {
            known.add(link);
        }
    }

    private static boolean isLevel(Link link) {
        return link.state().protection().stage() == Protection.Stage.LEVEL;
    }
}
