package io.twinlog.core.report;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * What a rehearsal was, and what ran in it. Times are ISO 8601, in UTC.
 *
 * @param ending null while it runs
 * @param meanwhile what the real link's history gained during it
 */
public record RehearsalReport(
        Start start, Activity activity, @Nullable Ending ending, List<String> meanwhile) {
    /**
     * @param clusterId the clone's own
     * @param listeners the clone's bootstrap addresses by listener
     * @param leftOut what a real failover has, and the clone does not
     * @param neighbours the other links of its listeners that the clone has
     */
    public record Start(
            String id,
            String link,
            int generation,
            String orderedBy,
            String startedAt,
            String expiresAt,
            String standbyClusterId,
            String clusterId,
            String bootstrapServers,
            Map<String, String> listeners,
            List<Node> nodes,
            int topics,
            int partitions,
            Failover failover,
            List<String> leftOut,
            List<String> neighbours) {
        public Start {
            neighbours = Objects.requireNonNullElse(neighbours, List.of());
        }
    }

    /** One broker's part of the clone. The first has the controller. */
    public record Node(int broker, String host, String folder) {}

    /**
     * What a failover would have cost at the start. A figure that is unknown is null.
     *
     * @param abortedTransactions those that were open at the clone's point
     */
    public record Failover(
            boolean lossless,
            String protection,
            @Nullable String doubt,
            @Nullable Long lossMs,
            @Nullable Long lostRecords,
            long abortedTransactions) {}

    /** @param voided whether the clone's records changed under it, so that it proves nothing */
    public record Ending(String endedAt, String reason, boolean voided) {}

    /**
     * @param served the brokers whose part has served
     * @param silent the brokers whose part is missing from these figures
     * @param written by topic, how far its offsets advanced, which counts transaction markers too
     * @param deleted the cloned topics that were deleted on the clone, with whatever had been written to them
     */
    public record Activity(
            List<Integer> served,
            List<Integer> silent,
            Map<String, Long> written,
            List<String> deleted,
            List<GroupRun> groups) {
        public static final Activity NONE = new Activity(List.of(), List.of(), Map.of(), List.of(), List.of());
    }

    /** A group that committed on the clone. Offsets are summed over the partitions that it committed in. */
    public record GroupRun(String group, String topic, int partitions, long firstOffset, long lastOffset) {}

    public String state() {
        return ending == null ? "running" : ending.voided() ? "void" : "ended";
    }
}
