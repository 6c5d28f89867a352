package io.twinlog.core.status;

import io.twinlog.core.mirror.FirstCopy;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.report.LinkStatus;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Puts a link's status together. */
public final class Statuses {
    /** A sync that has been failing for this long is no longer a hiccup. */
    static final long STALLED_MS = 30_000;

    private Statuses() {}

    /** @param peer what the other cluster's brokers found; null if it does not answer */
    public static LinkStatus of(
            String clusterId,
            Steps.ProtocolView protocol,
            List<LocalCluster.Topic> topics,
            Findings local,
            @Nullable Findings peer) {
        Link link = protocol.link();
        LinkState peerState = protocol.peer();
        boolean writerSide = link.phase().writerSide();
        Findings found =
                (peer == null ? local : local.withPeer(peer, writerSide ? "standby" : "writer")).covering(topics);
        List<Problem> problems = new ArrayList<>(protocol.problems());
        if (link.spec().paused()) {
            problems.add(new Problem(
                    "paused",
                    true,
                    "Mirroring is paused, so a failover loses all that has been written since.",
                    "Run 'twinlog link resume'."));
        }
        problems.addAll(found.problems());
        FirstCopy.problem(found.figures()).ifPresent(problems::add);
        // While the other cluster is silent every sync fails, and the protocol has said why.
        if (peerState != null) {
            found.syncs().stream()
                    .filter(Statuses::isStalled)
                    .map(Statuses::stalled)
                    .forEach(problems::add);
        }
        problems.sort(Comparator.comparing(problem -> !problem.blocking()));
        boolean measured = peerState != null
                && (link.phase().mirrors()
                        || (peer != null && writerSide && peerState.phase().mirrors()));
        return new LinkStatus(
                link.name(),
                clusterId,
                link.spec().peerClusterId(),
                link.phase().role(),
                link.phase(),
                link.generation(),
                protocol.promotable(),
                link.spec().paused(),
                peerState == null ? null : peerState.phase().role(),
                protocol.activity(),
                measured ? found.lagRecords() : null,
                topics.size(),
                topics.stream().mapToInt(LocalCluster.Topic::partitions).sum(),
                found.lags(),
                found.figures(),
                Stream.concat(protocol.syncs().stream(), found.syncs().stream()).toList(),
                problems);
    }

    private static boolean isStalled(SyncHealth sync) {
        Long ageMs = sync.successAgeMs();
        return sync.lastError() != null && (ageMs == null || ageMs > STALLED_MS);
    }

    private static Problem stalled(SyncHealth sync) {
        Long ageMs = sync.successAgeMs();
        String when = ageMs == null ? "has not succeeded yet" : "last succeeded " + ageMs / 1000 + " s ago";
        return new Problem(
                "sync-failing",
                true,
                "The sync of " + sync.kind() + " " + when + " (" + sync.lastError() + ").",
                "Remove the cause; until then a failover loses what has changed since.");
    }
}
