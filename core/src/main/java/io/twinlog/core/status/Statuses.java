package io.twinlog.core.status;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Steps;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.report.LinkStatus;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Puts a link's status together. */
public final class Statuses {
    /** A sync that has been failing for this long is no longer a hiccup. */
    static final long STALLED_MS = 30_000;

    private static final int GENERATIONS_WARNED = 500;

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
        Findings all = Findings.merge(
                List.of(new Findings(List.of(), Map.of(), protocol.syncs(), protocol.problems()), local));
        if (peer != null) {
            all = all.withPeer(peer, link.phase().writerSide() ? "standby" : "writer");
        }
        all = all.covering(topics);
        boolean measured = peerState != null
                && (link.phase().mirrors()
                        || (peer != null
                                && link.phase().writerSide()
                                && peerState.phase().mirrors()));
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
                measured ? all.lagRecords() : null,
                topics.size(),
                topics.stream().mapToInt(LocalCluster.Topic::partitions).sum(),
                all.lags(),
                all.figures(),
                all.syncs(),
                problems(link, all));
    }

    private static List<Problem> problems(Link link, Findings findings) {
        List<Problem> problems = new ArrayList<>(findings.problems());
        for (SyncHealth sync : findings.syncs()) {
            Long ageMs = sync.successAgeMs();
            if (sync.lastError() != null && (ageMs == null || ageMs > STALLED_MS)) {
                problems.add(
                        new Problem(
                                "sync-failing",
                                true,
                                "The sync of " + sync.kind() + " "
                                        + (ageMs == null
                                                ? "has not succeeded yet"
                                                : "last succeeded " + ageMs / 1000 + " s ago")
                                        + ": " + sync.lastError(),
                                "Check that the other cluster is up and can be reached; a failover now loses what changed meanwhile."));
            }
        }
        int left = EpochBands.LAST_GENERATION - link.generation();
        if (left < GENERATIONS_WARNED) {
            problems.add(new Problem(
                    "generations-low",
                    left < 1,
                    "The link can flip " + left + " more times.",
                    "Plan to move its data to new topics on new clusters."));
        }
        problems.sort(Comparator.comparing(problem -> !problem.blocking()));
        return problems;
    }
}
