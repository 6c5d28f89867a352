package io.twinlog.core.link;

import java.util.Set;

/** The topics that no link covers. */
public final class Internal {
    /** Starts the name of each topic of Twinlog's own. */
    public static final String PREFIX = "__twinlog";

    /** The transactional ID of every replay, whichever link it writes. */
    public static final String REPLAY_ID = "twinlog-replay";

    private static final Set<String> KAFKAS = Set.of(
            "__consumer_offsets",
            "__transaction_state",
            "__share_group_state",
            "__remote_log_metadata",
            "__cluster_metadata");

    /** Cruise Control's, by its own names and by Strimzi's. Each cluster writes its own. */
    private static final Set<String> METRICS = Set.of(
            "__CruiseControlMetrics",
            "__KafkaCruiseControlModelTrainingSamples",
            "__KafkaCruiseControlPartitionMetricSamples",
            "strimzi.cruisecontrol.metrics",
            "strimzi.cruisecontrol.modeltrainingsamples",
            "strimzi.cruisecontrol.partitionmetricsamples");

    private Internal() {}

    /** Unlike an internal topic, a tool's may be grown and deleted. */
    public static boolean staysLocal(String topic) {
        return isInternal(topic) || METRICS.contains(topic);
    }

    public static boolean isTwinlogs(String topic) {
        return topic.startsWith(PREFIX);
    }

    public static boolean isInternal(String topic) {
        return isTwinlogs(topic) || KAFKAS.contains(topic);
    }
}
