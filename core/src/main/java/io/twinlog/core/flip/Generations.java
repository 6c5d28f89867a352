package io.twinlog.core.flip;

import io.twinlog.core.Refusal;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.report.Problem;
import java.util.Optional;

/** What a link may still do as its generations run out. */
final class Generations {
    private static final String WAY_ON = "its traffic to new topics in a new link.";

    private Generations() {}

    static boolean allowFailover(int generation) {
        return generation < EpochBands.LAST_GENERATION;
    }

    static void checkFailover(Link link, int generation) {
        if (!allowFailover(generation)) {
            throw new Refusal("Link '" + link.name() + "' has used all " + EpochBands.LAST_GENERATION
                    + " generations; move " + WAY_ON);
        }
    }

    static void checkSwitchover(Link link) {
        if (link.generation() >= EpochBands.LAST_PLANNED_GENERATION) {
            throw new Refusal("Link '" + link.name() + "' keeps its generations after "
                    + EpochBands.LAST_PLANNED_GENERATION + " for failovers; move " + WAY_ON);
        }
    }

    static Optional<Problem> problem(int generation) {
        if (generation < EpochBands.FIRST_WARNED_GENERATION) {
            return Optional.empty();
        }
        int planned = EpochBands.LAST_PLANNED_GENERATION - generation;
        String text = planned > 0
                ? "The link can switch over only " + planned + " more times."
                : "The link can no longer switch over, and can fail over only "
                        + (EpochBands.LAST_GENERATION - generation) + " more times.";
        return Optional.of(new Problem("generations", !allowFailover(generation), text, "Move " + WAY_ON));
    }
}
