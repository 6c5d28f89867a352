package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.common.requests.SyncGroupRequest;
import org.apache.kafka.common.requests.SyncGroupResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/** Decides what clients may do with linked groups. It runs inside the coordinator's operations, and throws to refuse. */
final class GroupGate {
    private final Broker broker;
    private final StaleCommits staleCommits;
    private final DismissedThreads dismissedThreads = new DismissedThreads();

    GroupGate(Broker broker) {
        this.broker = broker;
        staleCommits = new StaleCommits(broker);
        broker.requests().after(ApiKeys.SYNC_GROUP, this::synced);
    }

    /** The Java consumer retries "loading" for every other request, but for this one throws from its poll. */
    private AbstractResponse synced(Request request, AbstractResponse response) {
        SyncGroupResponseData answer = ((SyncGroupResponse) response).data();
        if (answer.errorCode() == Errors.COORDINATOR_LOAD_IN_PROGRESS.code()
                && broker.view()
                                .linkOfGroup(request.body(SyncGroupRequest.class)
                                        .data()
                                        .groupId())
                        != null) {
            answer.setErrorCode(Errors.REBALANCE_IN_PROGRESS.code());
        }
        return response;
    }

    /** @param expected the kind of group that a running member takes for granted; null if it is not one */
    void member(GroupCoordinatorShard coordinator, String name, Group.@Nullable GroupType expected) {
        Shard shard = shard(coordinator, name);
        if (shard == null) {
            return;
        }
        if (!shard.access().servesMembers()) {
            throw flipping(shard);
        }
        Group group = shard.group(name);
        if (expected != null && (group == null || group.type() != expected)) {
            throw notCarriedOver();
        }
    }

    void join(GroupCoordinatorShard coordinator, String name) {
        member(coordinator, name, null);
        Shard shard = shard(coordinator, name);
        if (shard != null) {
            Regrouping.joining(shard, name);
        }
    }

    void heartbeat(GroupCoordinatorShard coordinator, String name, int memberEpoch, Group.GroupType type) {
        if (memberEpoch == 0) {
            join(coordinator, name);
        } else {
            member(coordinator, name, type);
        }
    }

    void streamsMember(GroupCoordinatorShard coordinator, String name, String memberId, int memberEpoch) {
        Shard shard = shard(coordinator, name);
        if (shard != null
                && memberEpoch > 0
                && shard.access() == GroupAccess.OPEN
                && dismissedThreads.mayBeLeaving(shard, name, memberId)) {
            throw flipping(shard);
        }
        heartbeat(coordinator, name, memberEpoch, Group.GroupType.STREAMS);
    }

    void shareMember(GroupCoordinatorShard coordinator, String name, boolean joins) {
        Shard shard = shard(coordinator, name);
        if (shard != null && shard.link().phase().writerSide() && ShareGroups.awaitsOffsets(shard, name)) {
            throw flipping(shard);
        }
        member(coordinator, name, joins ? null : Group.GroupType.SHARE);
    }

    void beforeFetch(GroupCoordinatorShard coordinator, String group) {
        served(coordinator, group);
    }

    void afterFetch(GroupCoordinatorShard coordinator, OffsetFetchResponseGroup answer) {
        Shard shard = served(coordinator, answer.groupId());
        Cuts cuts = shard == null ? null : shard.cuts();
        if (shard != null && cuts != null) {
            StoredOffsets.clampAnswer(shard, cuts, answer);
        }
    }

    void commit(
            GroupCoordinatorShard coordinator,
            AuthorizableRequestContext client,
            CommitRequest request,
            Admission admission) {
        Shard shard = served(coordinator, request.group());
        if (shard == null) {
            return;
        }
        if (request.byMember()) {
            dismissedThreads.committing(shard, request.group(), request.memberId());
        }
        if (request.byMember() && shard.group(request.group()) == null) {
            throw notCarriedOver();
        }
        if (!shard.link().phase().writerSide()) {
            if (request.entries().stream().anyMatch(entry -> shard.covers(entry.slot()))) {
                commitOnStandby(shard, request, admission);
            }
            return;
        }
        if (request.entries().stream().noneMatch(entry -> shard.carries(entry.slot()))) {
            return;
        }
        requireWriter(shard, admission);
        Cuts cuts = shard.cuts();
        if (cuts != null) {
            staleCommits.judge(shard, cuts, ((RequestContext) client).connectionId, request);
        }
    }

    void deletion(GroupCoordinatorShard coordinator, String group, Admission admission) {
        Shard shard = served(coordinator, group);
        if (shard != null && shard.link().phase().writerSide()) {
            requireWriter(shard, admission);
        } else if (shard != null && shard.isCopy(group)) {
            throw mirrored(shard, group);
        }
    }

    /** Withholds the expiry of marks, of copies and after a failover. Copies go when the writer's own expiry arrives. */
    List<CoordinatorRecord> mayExpire(GroupCoordinatorShard coordinator, List<CoordinatorRecord> tombstones) {
        Map<String, Boolean> kept = new HashMap<>();
        return tombstones.stream()
                .filter(record ->
                        !kept.computeIfAbsent(GroupRecords.groupOf(record), group -> isKept(coordinator, group)))
                .toList();
    }

    private boolean isKept(GroupCoordinatorShard coordinator, String group) {
        if (Leftovers.isReserved(group)) {
            return Leftovers.isInUse(broker.view(), group);
        }
        Shard shard = shard(coordinator, group);
        return shard != null && (shard.access() == GroupAccess.OPEN ? failedOverLately(shard) : shard.isCopy(group));
    }

    /** A group that lost its members in a failover gets the whole retention from then, as one does that empties. */
    private boolean failedOverLately(Shard shard) {
        GroupMark mark = shard.mark();
        GroupMark.Failover failover = mark == null ? null : mark.failover();
        return failover != null
                && System.currentTimeMillis() - failover.wallMillis()
                        < broker.server().config().groupCoordinatorConfig().offsetsRetentionMs();
    }

    /** A committer that is no member cannot be seen to be live, so the next copy would silently undo its commit. */
    private static void commitOnStandby(Shard shard, CommitRequest request, Admission admission) {
        if (request.transactional() || (!request.byMember() && shard.isCopy(request.group()))) {
            throw mirrored(shard, request.group());
        }
        if (!shard.isLocal(request.group())) {
            admission.alsoWrite(shard.markingLocal(request.group()));
        }
    }

    private void requireWriter(Shard shard, Admission admission) {
        Link admitted = shard.link();
        if (admitted.phase() == Phase.FENCED) {
            throw flipping(shard);
        }
        if (!writes(admitted)) {
            throw new CoordinatorNotAvailableException("This broker may not write for link " + admitted.name() + ".");
        }
        admission.acknowledgeOnlyIf(() -> {
            Link now = broker.view().link(admitted.name());
            return now == null || (now.generation() == admitted.generation() && writes(now));
        });
    }

    private boolean writes(Link link) {
        return link.phase().takesWrites() && broker.service(Leases.class).holds(link);
    }

    private @Nullable Shard served(GroupCoordinatorShard coordinator, String group) {
        Shard shard = shard(coordinator, group);
        if (shard != null && !shard.access().servesOffsets()) {
            throw flipping(shard);
        }
        return shard;
    }

    private @Nullable Shard shard(GroupCoordinatorShard coordinator, String group) {
        if (Leftovers.isReserved(group)) {
            throw new InvalidGroupIdException("This group ID is Twinlog's own; choose another.");
        }
        LinkView view = broker.view();
        Link link = view.linkOfGroup(group);
        return link == null ? null : new Shard(coordinator, view, link);
    }

    private static ApiException flipping(Shard shard) {
        return new CoordinatorLoadInProgressException(
                "The groups of link " + shard.link().name() + " are changing clusters.");
    }

    /** Kafka would answer GROUP_ID_NOT_FOUND, which clients take as fatal. This makes them join again. */
    private static ApiException notCarriedOver() {
        return new UnknownMemberIdException("This member is not known on this cluster.");
    }

    private static ApiException mirrored(Shard shard, String group) {
        return new PolicyViolationException("Group " + group + " is mirrored by link "
                + shard.link().name() + "; change its offsets on the writer.");
    }
}
