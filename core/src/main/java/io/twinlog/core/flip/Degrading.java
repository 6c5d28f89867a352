package io.twinlog.core.flip;

import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.HashSet;
import java.util.Set;
import java.util.UUID;

/** Begins a degraded period. Any broker of the writer may, so it does not wait for a driver. */
final class Degrading {
    private final Site site;
    private final Set<UUID> storing = new HashSet<>();

    Degrading(Site site) {
        this.site = site;
    }

    /** @param seen the state in which the wait was timed, so that an old wait cannot end a new period of holding */
    void waited(Link seen, long waitedMs, String what) {
        Long limitMs = seen.spec().zeroLoss().degradeAfterMs();
        if (limitMs == null
                || waitedMs < limitMs
                || seen.phase() != Phase.WRITING
                || seen.state().holdingSince() == null
                || !storing.add(seen.spec().id())) {
            return;
        }
        String why = what + " waited " + waitedMs + " ms for the standby";
        site.commit(
                        Transitions.degrade(seen, why),
                        Logbook.note(site, seen, "degraded", "Zero-loss writes go on asynchronously: " + why + "."))
                .whenComplete((stored, failure) -> storing.remove(seen.spec().id()));
    }
}
