package io.twinlog.core.link;

import java.util.Set;

/** The topics that no link covers. */
public final class Internal {
    /** Starts the name of each topic of Twinlog's own. */
    public static final String PREFIX = "__twinlog";

    private static final Set<String> KAFKAS = Set.of(
            "__consumer_offsets",
            "__transaction_state",
            "__share_group_state",
            "__remote_log_metadata",
            "__cluster_metadata");

    private Internal() {}

    public static boolean isTwinlogs(String topic) {
        return topic.startsWith(PREFIX);
    }

    public static boolean isInternal(String topic) {
        return isTwinlogs(topic) || KAFKAS.contains(topic);
    }
}
