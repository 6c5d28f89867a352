package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.ShareOffsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupMetadataManager;

/** Removes Twinlog's reserved groups once their link is gone. Plain Kafka would list them, and fail to describe them. */
public final class Leftovers {
    private Leftovers() {}

    public static boolean isReserved(String group) {
        return GroupMark.isReserved(group) || ShareOffsets.isHolder(group);
    }

    public static boolean isInUse(LinkView view, String reserved) {
        return ShareOffsets.isHolder(reserved)
                ? view.linkOfGroup(ShareOffsets.owner(reserved)) != null
                : view.links().stream()
                        .anyMatch(link -> GroupMark.group(link.spec()).equals(reserved));
    }

    /** In each coordinator that this broker has loaded. One that fails is found the next time. */
    public static void remove(Broker broker) {
        CoordinatorInternals.runtime(broker).scheduleWriteAllOperation("twinlog-leftovers", shard -> {
            LinkView view = broker.view();
            GroupMetadataManager groups = CoordinatorInternals.groups(shard);
            List<CoordinatorRecord> records = new ArrayList<>();
            for (String name : broker.isCurrent(view) ? groups.groupIds() : Set.<String>of()) {
                if (isReserved(name) && !isInUse(view, name)) {
                    CoordinatorInternals.offsets(shard).deleteAllOffsets(name, records);
                    groups.createGroupTombstoneRecordsAndCancelTimers(groups.group(name), records);
                }
            }
            return new CoordinatorResult<>(records, Done.DONE, null, true, false);
        });
    }
}
