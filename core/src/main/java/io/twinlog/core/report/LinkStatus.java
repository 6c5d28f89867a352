package io.twinlog.core.report;

import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One cluster's view of a link. A figure that is unknown is null, never zero.
 *
 * @param lags every partition, the worst first
 * @param figures further measures by name, such as recovery_point_age_ms and records_at_risk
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
        @Nullable Long lagRecords,
        int topics,
        int partitions,
        List<PartitionLag> lags,
        Map<String, Long> figures,
        List<SyncHealth> syncs,
        List<Problem> problems) {}
