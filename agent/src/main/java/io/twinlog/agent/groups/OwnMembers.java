package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.fence.UnlinkedGroups;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StandbyShareMembers;
import io.twinlog.agent.groups.coordinator.Subscriptions;
import io.twinlog.core.call.Done;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/** Tells, from its members' requests, whether a group moves with its link. It runs inside the coordinator's operations. */
final class OwnMembers {
    private final Broker broker;
    private final Coordinator.Finder coordinators;

    OwnMembers(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        this.coordinators = coordinators;
        broker.provide(StandbyShareMembers.class, new StandbyShareMembers());
    }

    /** Returns whether the link has no say in this request. */
    boolean heard(Shard shard, AuthorizableRequestContext client, String group, Object request) {
        boolean follows = shard.follows(client);
        boolean unlinked = !follows && shard.isUnlinked(group, Subscriptions.askedFor(request));
        broker.service(UnlinkedGroups.class).note(group, unlinked);
        if (request instanceof ShareGroupHeartbeatRequestData && !follows && shard.access() == GroupAccess.COPIES) {
            broker.service(StandbyShareMembers.class).heard(shard.link(), group);
        }
        Coordinator coordinator =
                unlinked || marks(shard, group, follows).isEmpty() ? null : coordinators.of(shard.link(), group);
        if (coordinator != null) {
            // The present operation is Kafka's, and may refuse the member. This one follows it.
            coordinator.submitIfNeeded((later, records) -> {
                if (later.isLive(group)) {
                    records.addAll(marks(later, group, follows));
                }
                return Done.DONE;
            });
        }
        return unlinked;
    }

    /** A group that runs on the standby is that cluster's own, also if it never commits, until a member follows the link. */
    private static List<CoordinatorRecord> marks(Shard shard, String group, boolean follows) {
        List<CoordinatorRecord> records = new ArrayList<>();
        if (follows && shard.takesNotes()) {
            claim(shard, group, true, records);
        } else if (!follows
                && shard.access() == GroupAccess.COPIES
                && !shard.isLocal(group)
                && !shard.isCopy(group)
                && !shard.isCopy(ShareOffsets.holder(group))) {
            records.add(shard.markingLocal(group));
        }
        return records;
    }

    /** A cluster's own group stays so through flips, until it commits on the other cluster or follows the link. */
    static void claim(Shard shard, String group, boolean follows, List<CoordinatorRecord> records) {
        shard.notes().delete(Note.on(Note.Kind.GUEST, group), records);
        if (follows && shard.isLocal(group)) {
            records.add(shard.unmarkingLocal(group));
        }
    }
}
