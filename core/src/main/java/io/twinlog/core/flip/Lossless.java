package io.twinlog.core.flip;

import io.twinlog.core.lease.LeaseCalls.Standing;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Protection;
import io.twinlog.core.report.FlipReport;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Whether a failover keeps all that zero-loss topics acknowledged or showed. What nobody can vouch for is a doubt. */
final class Lossless {
    static final String NO_TOPICS = "the link has no zero-loss topics";
    static final String COPIES_UNKNOWN = "this cluster cannot tell that its copies still hold all that they did";

    static final String UNCUT = "some partitions could not be cut in time";

    /** A partition that is cut later than this after the lease may have lost its replicas, or an operator accepted its loss. */
    private static final long MERELY_SLOW_MS = 20_000;

    private Lossless() {}

    /** The doubt of a failover's report, once more of its pending partitions are cut; null if none is left. */
    static @Nullable String afterLateCuts(FlipReport report, Cuts cuts, long wallMs) {
        FlipReport.LossWindow window = report.lossWindow();
        boolean merelySlow = UNCUT.equals(report.doubt())
                && cuts.pending().isEmpty()
                && window != null
                && wallMs - window.untilMs() < MERELY_SLOW_MS;
        return merelySlow ? null : Objects.requireNonNullElse(report.doubt(), NO_TOPICS);
    }

    /**
     * The standby's own grants need no look, since it refuses a degraded lease while it is level.
     *
     * @param witness final only if it answered the seal; null if it is silent
     */
    static Optional<String> doubt(Link standby, @Nullable Standing witness) {
        Protection own = standby.state().protection();
        if (!standby.spec().zeroLoss().selectsAny()) {
            return Optional.of(NO_TOPICS);
        }
        if (own.stage() != Protection.Stage.LEVEL) {
            return Optional.of("the standby was not level since the writer last went on without it");
        }
        if (witness == null) {
            return Optional.of("only the witness could tell whether the writer went on without the standby");
        }
        Map<Integer, Integer> unbroken = witness.unbrokenSince();
        Integer since = unbroken == null ? null : unbroken.get(standby.generation());
        if (since == null
                || since == Standing.UNKNOWN_TERM
                || !witness.heard().contains(standby.spec().peerClusterId())) {
            return Optional.of("the witness has restarted since it last heard from the writer");
        }
        return since > own.sinceTerm()
                ? Optional.of("the writer was degraded, or changed its zero-loss topics, after the standby was level")
                : Optional.empty();
    }
}
