package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Admission;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.GroupRecords;
import io.twinlog.agent.groups.coordinator.Leftovers;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.agent.groups.lossy.AwayMembers;
import io.twinlog.agent.groups.lossy.CarriedMembers;
import io.twinlog.agent.groups.lossy.DismissedThreads;
import io.twinlog.agent.groups.lossy.HeldPipelines;
import io.twinlog.agent.groups.lossy.OwnPositions;
import io.twinlog.agent.groups.lossy.Returns;
import io.twinlog.agent.groups.lossy.StaleCommits;
import io.twinlog.agent.groups.lossy.UnprovenOffsets;
import io.twinlog.agent.groups.promotion.Regrouping;
import io.twinlog.agent.groups.promotion.UnheardMembers;
import io.twinlog.agent.groups.share.ShareGroups;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.ShareOffsets;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.Phase;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.ApiException;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.errors.CoordinatorNotAvailableException;
import org.apache.kafka.common.errors.InvalidGroupIdException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.errors.UnknownMemberIdException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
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
    private final Returns returns;
    private final CarriedMembers carried;
    private final StaleCommits staleCommits;
    private final DismissedThreads dismissedThreads = new DismissedThreads();
    private final UnheardMembers unheard;
    private final OwnMembers own;

    GroupGate(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        own = new OwnMembers(broker, coordinators);
        returns = new Returns(coordinators);
        unheard = new UnheardMembers(broker.requests(), returns);
        carried = new CarriedMembers(returns);
        staleCommits = new StaleCommits(broker, returns);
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

    /** Judges a member's request, unless its group reads no linked topic. */
    void member(
            GroupCoordinatorShard coordinator,
            AuthorizableRequestContext client,
            Object request,
            String group,
            Runnable judge) {
        Shard shard = shard(coordinator, group);
        if (shard != null && !own.heard(shard, client, group, request)) {
            judge.run();
            unheard.awaitHolder(shard, group, request);
        }
    }

    /**
     * A fenced writer answers a stable group's, since after errors librdkafka would end its own session. A member that
     * heard of a rebalance would give up its partitions, and wait at the new writer for one that has left.
     */
    void classicHeartbeat(GroupCoordinatorShard coordinator, String name, String memberId) {
        Shard shard = shard(coordinator, name);
        if (shard != null && !(shard.access() == GroupAccess.FROZEN && Memberships.isStable(shard.group(name)))) {
            classicMember(coordinator, name, memberId, false);
            carried.heardFrom(shard, name, memberId, false);
            unheard.classicHeartbeat(shard, name, memberId);
        }
    }

    void classicLeave(GroupCoordinatorShard coordinator, LeaveGroupRequestData request) {
        Shard shard = servingMembers(coordinator, request.groupId(), "");
        if (shard != null) {
            request.members().forEach(member -> carried.heardFrom(shard, request.groupId(), member.memberId(), true));
        }
    }

    void classicMember(GroupCoordinatorShard coordinator, String name, String memberId, boolean joins) {
        Shard shard = servingMembers(coordinator, name, memberId);
        if (shard != null) {
            returns.heardFrom(shard, name, memberId, false);
            if (joins) {
                Regrouping.joining(shard, name, broker.service(AwayMembers.class));
                unheard.joining(shard, name, memberId);
            }
        }
    }

    void consumerMember(
            GroupCoordinatorShard coordinator, RequestContext client, ConsumerGroupHeartbeatRequestData request) {
        heartbeat(coordinator, request.groupId(), request.memberId(), request.memberEpoch(), Group.GroupType.CONSUMER);
        boolean holds = request.memberEpoch() > 0
                && request.topicPartitions() != null
                && !request.topicPartitions().isEmpty();
        Shard shard = holds ? shard(coordinator, request.groupId()) : null;
        if (shard != null) {
            returns.tookPartitions(shard, client, request.groupId(), request.memberId());
        }
    }

    void streamsMember(GroupCoordinatorShard coordinator, String name, String memberId, int memberEpoch) {
        heartbeat(coordinator, name, memberId, memberEpoch, Group.GroupType.STREAMS);
    }

    private void heartbeat(
            GroupCoordinatorShard coordinator, String name, String memberId, int memberEpoch, Group.GroupType type) {
        Shard shard = servingMembers(coordinator, name, memberId);
        if (shard == null) {
            return;
        }
        carried.heardFrom(shard, name, memberId, memberEpoch < 0);
        if (memberEpoch == 0) {
            Regrouping.joining(shard, name, broker.service(AwayMembers.class));
            unheard.joining(shard, name, memberId);
            return;
        }
        returns.heardFrom(shard, name, memberId, true);
        if (type == Group.GroupType.STREAMS
                && memberEpoch > 0
                && shard.access() == GroupAccess.OPEN
                && dismissedThreads.mayBeLeaving(shard, name, memberId)) {
            throw flipping(shard);
        }
        requireType(shard, name, type);
    }

    void shareMember(GroupCoordinatorShard coordinator, String name, String memberId, int memberEpoch) {
        boolean joins = memberEpoch == 0;
        Shard shard = servingMembers(coordinator, name, memberId);
        if (shard != null && !joins) {
            returns.heardFrom(shard, name, memberId, false);
        }
        if (shard != null && shard.link().phase().writerSide() && ShareGroups.awaitsOffsets(shard, name)) {
            throw flipping(shard);
        }
        Note expected = Note.expected(name, memberId);
        if (shard != null && memberEpoch <= 0 && shard.notes().get(expected) != null) {
            returns.next(shard, name, (later, records) -> later.notes().delete(expected, records));
        }
        if (shard != null && !joins) {
            requireType(shard, name, Group.GroupType.SHARE);
        }
    }

    private @Nullable Shard servingMembers(GroupCoordinatorShard coordinator, String name, String memberId) {
        Shard shard = shard(coordinator, name);
        if (shard != null && !shard.access().servesMembers()) {
            // It was heard, however long it must wait for an answer.
            shard.sessions().renew(shard.group(name), memberId);
            throw flipping(shard);
        }
        if (shard != null) {
            unheard.heardFrom(shard, name, memberId);
        }
        return shard;
    }

    /** @param expected the kind of group that a running member takes for granted */
    private static void requireType(Shard shard, String name, Group.GroupType expected) {
        Group group = shard.group(name);
        if (group == null || group.type() != expected) {
            throw notCarriedOver();
        }
    }

    /**
     * A dismissed member asks as anyone may. Kafka would refuse it with an error that Java takes as fatal.
     *
     * @param logEnd Kafka answers from the records below it: the high watermark, unless the client asks for stable offsets
     */
    OffsetFetchRequestGroup beforeFetch(GroupCoordinatorShard coordinator, OffsetFetchRequestGroup asked, long logEnd) {
        Shard shard = served(
                coordinator,
                asked.groupId(),
                Stream.ofNullable(asked.topics()).flatMap(List::stream).map(topic -> topic.name()));
        if (shard != null && shard.isUnsettledAt(logEnd)) {
            throw flipping(shard);
        }
        boolean dismissed = shard != null
                && asked.memberId() != null
                && !Memberships.knows(shard.group(asked.groupId()), asked.memberId())
                && shard.dismissal() != null;
        return dismissed ? asked.duplicate().setMemberId(null).setMemberEpoch(-1) : asked;
    }

    void afterFetch(GroupCoordinatorShard coordinator, OffsetFetchResponseGroup answer) {
        Shard shard =
                served(coordinator, answer.groupId(), answer.topics().stream().map(topic -> topic.name()));
        if (shard != null) {
            StoredOffsets.clampAnswer(shard, answer);
            UnprovenOffsets.withhold(shard, answer);
        }
    }

    void commit(
            GroupCoordinatorShard coordinator,
            AuthorizableRequestContext client,
            CommitRequest request,
            Admission admission) {
        Shard shard = served(
                coordinator,
                request.group(),
                request.entries().stream().map(entry -> entry.slot().topic()));
        if (shard == null) {
            return;
        }
        if (request.byMember()) {
            dismissedThreads.committing(shard, request.group(), request.memberId());
            returns.heardFrom(shard, request.group(), request.memberId(), false);
        }
        if (Returns.awaitsHeartbeat(shard, (RequestContext) client, request)) {
            throw flipping(shard);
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
        requireWriter(shard, request.group(), admission);
        HeldPipelines.judge(shard, request, admission, returns);
        OwnPositions.release(shard, request, admission);
        List<CoordinatorRecord> claims = new ArrayList<>();
        OwnMembers.claim(shard, request.group(), shard.follows(client), claims);
        claims.forEach(admission::alsoWrite);
        if (shard.readsCutLogs()) {
            staleCommits.judge(shard, (RequestContext) client, request);
        }
    }

    void deletion(GroupCoordinatorShard coordinator, String group, Admission admission) {
        Shard shard = served(coordinator, group, Stream.empty());
        if (shard != null && shard.link().phase().writerSide()) {
            requireWriter(shard, group, admission);
        } else if (shard != null && shard.isCopy(group)) {
            throw mirrored(shard, group);
        }
        if (shard != null) {
            forgetIfEmpty(shard, group, admission);
        }
    }

    /** A group that starts over is owed nothing. But one left from an earlier turn is not the group that the notes are about. */
    private static void forgetIfEmpty(Shard shard, String name, Admission admission) {
        Group group = shard.group(name);
        if (group != null && group.isEmpty()) {
            List<CoordinatorRecord> records = new ArrayList<>();
            Note outlived = Note.on(Note.Kind.OUTLIVED, name);
            List<Note> notes = shard.notes().get(outlived) != null
                    ? List.of(outlived)
                    : shard.notes().all();
            notes.stream()
                    .filter(note -> ShareOffsets.owner(note.group()).equals(name)
                            && note.kind() != Note.Kind.DISMISSED
                            && note.kind() != Note.Kind.DELETING)
                    .forEach(note -> shard.notes().delete(note, records));
            records.forEach(admission::alsoWrite);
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
        GroupMark.Failover failover = shard.dismissal();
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

    private void requireWriter(Shard shard, String group, Admission admission) {
        Link admitted = shard.link();
        if (admitted.phase() == Phase.FENCED || shard.isMoving(group)) {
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

    /** Null also for a request that names only unlinked topics, while the link's offsets are not served. */
    private @Nullable Shard served(GroupCoordinatorShard coordinator, String group, Stream<String> topics) {
        Shard shard = shard(coordinator, group);
        if (shard == null) {
            return null;
        }
        if (shard.access().servesOffsets()) {
            if (shard.link().phase().writerSide() && topics.anyMatch(shard::awaitsNeighbour)) {
                throw new CoordinatorLoadInProgressException("A topic's link is failing over.");
            }
            return shard;
        }
        List<String> named = topics.toList();
        if (named.isEmpty() || named.stream().anyMatch(topic -> shard.ofTopic(topic) != null)) {
            throw flipping(shard);
        }
        return null;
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
