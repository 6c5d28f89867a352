package io.twinlog.core.status;

import io.twinlog.core.beat.KeptUntil;
import io.twinlog.core.call.Steps;
import io.twinlog.core.lease.LeaseRules;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Order;
import io.twinlog.core.link.Phase;
import io.twinlog.core.report.FlipReport;
import io.twinlog.core.report.Problem;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Tells who takes a link's writes, and what a failover would lose. A cut line and a dead region differ at the witness. */
public final class Writers {
    /** The figure of how many brokers hold a lease, in the cluster whose phase takes writes. */
    public static final String LEASED_BROKERS = "leased_brokers";

    private final Steps.ProtocolView protocol;
    private final Link link;
    private final @Nullable LinkState peer;
    private final Map<String, Long> figures;

    /** @param figures of both clusters, this one's prevailing */
    Writers(Steps.ProtocolView protocol, Map<String, Long> figures) {
        this.protocol = protocol;
        this.link = protocol.link();
        this.peer = protocol.peer();
        this.figures = figures;
    }

    boolean writesHere() {
        return link.phase().takesWrites() && !hasNoLease();
    }

    /** At most this span of acknowledged writes; null if that is not known, or no standby follows. */
    @Nullable
    Long lossMs() {
        Long keptAgeMs = figures.get(KeptUntil.FIGURE);
        boolean follows = link.phase() == Phase.FOLLOWING || (peer != null && peer.phase() == Phase.FOLLOWING);
        return keptAgeMs == null || !follows ? null : (Long) Math.max(0, keptAgeMs - leaseEndedMs());
    }

    Optional<Problem> problem() {
        if (link.phase().takesWrites()) {
            return hasNoLease() ? Optional.of(withoutLease()) : Optional.empty();
        }
        if (peer != null) {
            return peer.phase().takesWrites() && !hasNoLease()
                    ? Optional.empty()
                    : none(
                            true,
                            "the other cluster " + describe(peer),
                            "See the problems below, or wait for the flip.");
        }
        Order order = link.state().order();
        if (link.phase() == Phase.FENCED
                || (link.phase() == Phase.PROMOTING && order != null && order.kind() == FlipReport.Kind.SWITCHOVER)) {
            return none(true, "a switchover has stopped them", "Wait for it to end.");
        }
        if (leaseEndedMs() > 0) {
            boolean lossless = link.spec().synchronous() && protocol.doubt() == null;
            // That is what a failover is for, so it blocks none.
            return none(
                    false,
                    "the writer's last lease ended " + seconds(leaseEndedMs()) + " ago, so it is dead or cut off",
                    "Bring it back, or run 'twinlog failover' here, which loses "
                            + (lossless ? "nothing that was acknowledged" : loss()) + ".");
        }
        return isLineCut() ? Optional.of(lineCut()) : Optional.empty();
    }

    /** The protocol knows only that the other cluster is silent, and must not advise a failover on that alone. */
    Problem advised(Problem problem) {
        if (!problem.code().equals("peer-silent") || link.phase().writerSide()) {
            return problem;
        }
        String remedy = isLineCut()
                ? "Repair the line between the clusters."
                : leaseEndedMs() > 0
                        ? "Bring it back, or run 'twinlog failover'."
                        : "It may still be taking writes. Find out whether its region is dead before you fail over.";
        return new Problem(problem.code(), problem.blocking(), problem.text(), remedy);
    }

    private Problem withoutLease() {
        return new Problem(
                Problem.NO_WRITER,
                true,
                peer == null
                        ? "No cluster takes writes, unless the other has taken over: this one has no lease."
                        : "No cluster takes writes: this one has no lease.",
                "Bring back the standby or the witness; the problems below say more.");
    }

    private Problem lineCut() {
        return new Problem(
                Problem.LINE_CUT,
                true,
                "The writer is alive and takes writes, but the line to it is cut. It renewed its lease "
                        + protocol.writerRenewedMs() + " ms ago.",
                "Repair the line. Do not fail over: that would lose " + loss() + ", and more each second.");
    }

    private boolean isLineCut() {
        Long renewedMs = protocol.writerRenewedMs();
        return peer == null
                && link.state().mayFailOver()
                && renewedMs != null
                && renewedMs < LeaseRules.silence(link.spec()).toMillis();
    }

    /** 0 while the writer may hold one. Until it has armed the standby it grants its own, unseen from here. */
    private long leaseEndedMs() {
        Long endedMs = protocol.leaseEndedMs();
        return endedMs != null && peer == null && link.state().mayFailOver() ? endedMs : 0;
    }

    /** A writer of an earlier release does not say. */
    private boolean hasNoLease() {
        return figures.getOrDefault(LEASED_BROKERS, 1L) == 0;
    }

    private String loss() {
        Long lossMs = lossMs();
        return lossMs == null ? "an unknown span of writes" : "up to " + seconds(lossMs) + " of writes";
    }

    private static String describe(LinkState peer) {
        return peer.phase().takesWrites()
                ? "has no lease"
                : "is " + peer.phase().name().toLowerCase(Locale.ROOT);
    }

    private static Optional<Problem> none(boolean blocking, String why, String remedy) {
        return Optional.of(new Problem(Problem.NO_WRITER, blocking, "No cluster takes writes: " + why + ".", remedy));
    }

    private static String seconds(long ms) {
        return String.format(Locale.ROOT, "%.1f s", ms / 1000.0);
    }
}
