package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Admission;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.LostAssignments;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.promotion.EarlyMarkers;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.LeaveGroupRequestData;
import org.apache.kafka.common.message.OffsetCommitRequestData;
import org.apache.kafka.common.message.OffsetDeleteRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.requests.RequestContext;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.streams.StreamsGroupHeartbeatResult;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/** What the group coordinator's advice calls. Coordinators load only after the first metadata, so the broker exists. */
public final class GroupHooks {
    private GroupHooks() {}

    public static void member(GroupCoordinatorShard shard, AuthorizableRequestContext client, Object request) {

        GroupGate gate = gate();
        BiConsumer<String, Runnable> ifLinked = (group, judge) -> gate.member(shard, client, request, group, judge);
        if (request instanceof ConsumerGroupHeartbeatRequestData beat) {
            ifLinked.accept(beat.groupId(), () -> gate.consumerMember(shard, (RequestContext) client, beat));
            if (Clients.isLibrdkafka((RequestContext) client)) {
                linked(shard, beat.groupId()).ifPresent(own -> LostAssignments.admit(own, beat));
            }
        } else if (request instanceof StreamsGroupHeartbeatRequestData beat) {
            ifLinked.accept(
                    beat.groupId(),
                    () -> gate.streamsMember(shard, beat.groupId(), beat.memberId(), beat.memberEpoch()));
        } else if (request instanceof ShareGroupHeartbeatRequestData beat) {
            ifLinked.accept(
                    beat.groupId(), () -> gate.shareMember(shard, beat.groupId(), beat.memberId(), beat.memberEpoch()));
        } else if (request instanceof HeartbeatRequestData beat) {
            ifLinked.accept(beat.groupId(), () -> gate.classicHeartbeat(shard, beat.groupId(), beat.memberId()));
        } else if (request instanceof JoinGroupRequestData join) {
            ifLinked.accept(join.groupId(), () -> gate.classicMember(shard, join.groupId(), join.memberId(), true));
        } else if (request instanceof SyncGroupRequestData sync) {
            ifLinked.accept(sync.groupId(), () -> gate.classicMember(shard, sync.groupId(), sync.memberId(), false));
        } else {
            LeaveGroupRequestData leave = (LeaveGroupRequestData) request;
            ifLinked.accept(leave.groupId(), () -> gate.classicLeave(shard, leave));
        }
    }

    public static void memberAnswered(
            GroupCoordinatorShard shard,
            AuthorizableRequestContext client,
            Object request,
            CoordinatorResult<?, ?> result) {
        if (request instanceof StreamsGroupHeartbeatRequestData heartbeat
                && result.response() instanceof StreamsGroupHeartbeatResult answer) {
            linked(shard, heartbeat.groupId()).ifPresent(own -> LostAssignments.repeat(own, heartbeat, answer.data()));
        } else if (request instanceof ConsumerGroupHeartbeatRequestData heartbeat
                && result.response() instanceof ConsumerGroupHeartbeatResponseData answer
                && Clients.isLibrdkafka((RequestContext) client)) {
            linked(shard, heartbeat.groupId()).ifPresent(own -> LostAssignments.repeat(own, heartbeat, answer));
        }
    }

    private static Optional<Shard> linked(GroupCoordinatorShard shard, String group) {
        LinkView view = Objects.requireNonNull(Broker.running()).view();
        return Optional.ofNullable(view.linkOfGroup(group)).map(link -> new Shard(shard, view, link));
    }

    public static Admission beforeChange(
            GroupCoordinatorShard shard, AuthorizableRequestContext client, Object request) {
        Admission admission = new Admission();
        if (request instanceof OffsetCommitRequestData commit) {
            gate().commit(shard, client, CommitRequest.of(commit), admission);
        } else if (request instanceof TxnOffsetCommitRequestData commit) {
            gate().commit(shard, client, CommitRequest.of(commit), admission);
        } else if (request instanceof OffsetDeleteRequestData deletion) {
            gate().deletion(shard, deletion.groupId(), admission);
        } else {
            ((List<?>) request).forEach(group -> gate().deletion(shard, (String) group, admission));
        }
        return admission;
    }

    public static <T> CoordinatorResult<T, CoordinatorRecord> afterChange(
            Admission admission, CoordinatorResult<T, CoordinatorRecord> result) {
        return admission.applyTo(result);
    }

    public static OffsetFetchRequestGroup beforeFetch(
            GroupCoordinatorShard shard, OffsetFetchRequestGroup asked, long logEnd) {
        return gate().beforeFetch(shard, asked, logEnd);
    }

    public static void afterFetch(GroupCoordinatorShard shard, OffsetFetchResponseGroup answer) {
        gate().afterFetch(shard, answer);
    }

    public static CoordinatorResult<Void, CoordinatorRecord> expiring(
            GroupCoordinatorShard shard, CoordinatorResult<Void, CoordinatorRecord> result) {
        return new CoordinatorResult<>(gate().mayExpire(shard, result.records()), result.isAtomic());
    }

    /** Null if Kafka may write the marker. */
    public static @Nullable CompletableFuture<Void> marker(EarlyMarkers.Marker marker) {
        return groups().intercept(marker);
    }

    private static GroupGate gate() {
        return groups().gate();
    }

    private static Groups groups() {
        return Objects.requireNonNull(Broker.running()).service(Groups.class);
    }
}
