package io.twinlog.agent.point;

import io.twinlog.agent.broker.Health;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.link.Link;
import io.twinlog.core.point.Bases;
import io.twinlog.core.report.Problem;
import java.time.Duration;

/** What the driver of a standby reports while {@link Bases} stand in for its recovery point. */
final class OrderHealth {
    /** They take a fraction of that, unless a broker or a leader is missing. */
    private static final Duration BASING = Duration.ofSeconds(5);

    private OrderHealth() {}

    /** @param lasted since the order began or ended, as far as this driver has seen */
    static void report(LinkView view, Link link, Duration lasted, KeptUntil kept, Health.Report report) {
        Bases bases = view.bases(link).orElse(null);
        if (bases == null) {
            return;
        }
        // A lossy failover keeps the commits that are older, as with a point. So its alert and its charts still apply.
        if (kept.ageMs() != null) {
            report.figures().putIfAbsent("recovery_point_age_ms", kept.ageMs());
        }
        if (link.state().inOrder()) {
            report.figures().put(Bases.FIGURE, 1L);
            report.figures().put("commit_hold_ms", 0L);
        } else if (!bases.complete() && lasted.compareTo(BASING) > 0) {
            report.problems()
                    .add(new Problem(
                            "recovery_point_stalled",
                            false,
                            "The standby needs a recovery point again, and has yet to note where all of its copies end. Some"
                                    + " stand still until it has, and a failover would abort every later commit.",
                            "Bring back the standby's brokers, so that each partition has a leader."));
        }
    }
}
