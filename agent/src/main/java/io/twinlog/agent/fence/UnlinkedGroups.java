package io.twinlog.agent.fence;

import io.twinlog.core.producers.Recent;
import java.util.Set;
import org.apache.kafka.common.protocol.ApiKeys;

/** The groups that a link's patterns match, but that read no linked topic when a member last spoke. */
public final class UnlinkedGroups {
    private static final int MAX_REMEMBERED = 100_000;
    private static final Set<ApiKeys> OF_MEMBERS = Set.of(
            ApiKeys.JOIN_GROUP,
            ApiKeys.SYNC_GROUP,
            ApiKeys.HEARTBEAT,
            ApiKeys.LEAVE_GROUP,
            ApiKeys.CONSUMER_GROUP_HEARTBEAT,
            ApiKeys.STREAMS_GROUP_HEARTBEAT,
            ApiKeys.SHARE_GROUP_HEARTBEAT);

    private final Recent<String, Boolean> names = new Recent<>(MAX_REMEMBERED);

    UnlinkedGroups() {}

    public void note(String group, boolean unlinked) {
        if (unlinked) {
            names.put(group, true);
        } else {
            names.remove(group);
        }
    }

    /** Whether this is the request of such a group's member, whose answer no failover can take back. */
    boolean include(ApiKeys request, String group) {
        return OF_MEMBERS.contains(request) && names.get(group) != null;
    }
}
