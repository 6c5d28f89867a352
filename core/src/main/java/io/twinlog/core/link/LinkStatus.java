package io.twinlog.core.link;

import io.twinlog.core.report.PartitionLag;
import io.twinlog.core.report.Problem;
import io.twinlog.core.report.SyncHealth;
import io.twinlog.core.report.TopicTraffic;
import io.twinlog.core.waits.ByBroker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's view of a link. A figure that is unknown is null, never zero.
 *
 * @param takesWrites whether this cluster does, which needs a lease; null from release 0.2
 * @param lossMs a failover now would lose at most this span of acknowledged writes
 * @param releases the release of Twinlog by node, such as "broker 101", "peer broker 201" or "witness"
 * @param lags every partition, the worst first
 * @param figures further measures by name, such as recovery_point_age_ms and records_at_risk
 * @param protection zero-loss, degraded or asynchronous
 * @param doubt why a synchronous link is degraded
 */
public record LinkStatus(
        String link,
        String clusterId,
        String peerClusterId,
        String role,
        Phase phase,
        int generation,
        boolean promotable,
        boolean paused,
        @Nullable String peerRole,
        @Nullable String activity,
        @Nullable Boolean takesWrites,
        @Nullable Long lossMs,
        @Nullable Long lagRecords,
        int topics,
        int partitions,
        List<PartitionLag> lags,
        Map<String, Long> figures,
        List<SyncHealth> syncs,
        List<Problem> problems,
        Map<String, String> releases,
        String protection,
        @Nullable String doubt,
        List<TopicTraffic> traffic,
        ByBroker byBroker) {
    public static final String ASYNCHRONOUS = "asynchronous";

    public LinkStatus {
        traffic = Objects.requireNonNullElse(traffic, List.of());
        byBroker = Objects.requireNonNullElse(byBroker, ByBroker.NONE);
        releases = Objects.requireNonNullElse(releases, Map.of());
        protection = Objects.requireNonNullElse(protection, ASYNCHRONOUS);
    }

    public boolean zeroLoss() {
        return doubt == null && !protection.equals(ASYNCHRONOUS);
    }

    public boolean writes() {
        return takesWrites == null ? phase.takesWrites() : takesWrites;
    }

    public boolean has(String problemCode) {
        return problems.stream().anyMatch(problem -> problem.code().equals(problemCode));
    }
}
