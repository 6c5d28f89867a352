package io.twinlog.agent.groups.promotion;

import io.twinlog.agent.broker.Requests;
import io.twinlog.agent.groups.coordinator.Memberships;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.agent.groups.lossy.Returns;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.producers.Recent;
import java.util.OptionalLong;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.errors.CoordinatorLoadInProgressException;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.HeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.SyncGroupRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatRequest;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatRequest;
import org.apache.kafka.common.requests.StreamsGroupHeartbeatResponse;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.jspecify.annotations.Nullable;

/**
 * A switchover and a lossless failover keep every member. A newcomer may replace one that died or was stopped with its
 * region, and must not wait for it. But it does wait for one that may only be slow.
 */
public final class UnheardMembers {
    private static final int MAX_REMEMBERED = 200_000;

    private record Member(int generation, String group, String id) {}

    private record Claim(String memberId, @Nullable String instanceId) {
        static @Nullable Claim of(Object request) {
            if (request instanceof ConsumerGroupHeartbeatRequestData beat) {
                return new Claim(beat.memberId(), beat.instanceId());
            } else if (request instanceof HeartbeatRequestData beat) {
                return new Claim(beat.memberId(), beat.groupInstanceId());
            } else if (request instanceof JoinGroupRequestData join) {
                return new Claim(join.memberId(), join.groupInstanceId());
            }
            return request instanceof SyncGroupRequestData sync
                    ? new Claim(sync.memberId(), sync.groupInstanceId())
                    : null;
        }
    }

    private final Recent<Member, Boolean> heard = new Recent<>(MAX_REMEMBERED);

    private final ShortSessions sessions = new ShortSessions(() -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime()));

    private final Paces paces;

    public UnheardMembers(Requests requests, Returns returns) {
        paces = new Paces(returns);
        requests.after(ApiKeys.CONSUMER_GROUP_HEARTBEAT, (request, response) -> {
            var answer = ((ConsumerGroupHeartbeatResponse) response).data();
            String group =
                    request.body(ConsumerGroupHeartbeatRequest.class).data().groupId();
            answer.setHeartbeatIntervalMs(sessions.intervalMs(group, answer.heartbeatIntervalMs()));
            return response;
        });
        requests.after(ApiKeys.STREAMS_GROUP_HEARTBEAT, (request, response) -> {
            var answer = ((StreamsGroupHeartbeatResponse) response).data();
            String group =
                    request.body(StreamsGroupHeartbeatRequest.class).data().groupId();
            answer.setHeartbeatIntervalMs(sessions.intervalMs(group, answer.heartbeatIntervalMs()));
            return response;
        });
    }

    public void heardFrom(Shard shard, String name, String id) {
        if (sincePromotionMs(shard).isPresent()) {
            heard.put(new Member(shard.link().generation(), name, id), true);
        }
    }

    public void classicHeartbeat(Shard shard, String name, String id) {
        paces.beat(shard, name, id);
    }

    /** Runs just before Kafka lets a member in. */
    public void joining(Shard shard, String name, String id) {
        shorten(shard, name, id, null);
    }

    /** @param replaced a member whose instance ID the newcomer has */
    private void shorten(Shard shard, String name, String newcomer, @Nullable String replaced) {
        Group group = shard.group(name);
        if (group != null && !Memberships.knows(group, newcomer)) {
            int generation = shard.link().generation();
            Predicate<String> overdue = id -> heard.get(new Member(generation, name, id)) == null
                    && (id.equals(replaced) || Paces.isQuick(shard, group, id));
            sincePromotionMs(shard)
                    .ifPresent(sinceMs -> shard.sessions().shorten(group, overdue, sessions.leftMs(name, sinceMs)));
        }
    }

    /**
     * Has a static member wait while its instance ID belongs to one that is unheard. That one may have left during the flip,
     * or been replaced only in the old coordinator's memory, and Kafka's refusal would end the newcomer.
     */
    public void awaitHolder(Shard shard, String name, Object request) {
        Claim claim = Claim.of(request);
        if (claim == null || claim.instanceId() == null || claim.memberId().isEmpty()) {
            return;
        }
        String holder = holder(shard.group(name), claim.instanceId());
        if (holder != null
                && !holder.equals(claim.memberId())
                && sincePromotionMs(shard).isPresent()
                && heard.get(new Member(shard.link().generation(), name, holder)) == null) {
            shorten(shard, name, claim.memberId(), holder);
            throw new CoordinatorLoadInProgressException("The last holder of this instance ID has yet to be heard.");
        }
    }

    private static @Nullable String holder(@Nullable Group group, String instanceId) {
        if (group instanceof ClassicGroup classic) {
            return classic.staticMemberId(instanceId);
        }
        var member = group instanceof ConsumerGroup consumers ? consumers.staticMember(instanceId) : null;
        return member == null || member.memberEpoch() < 0 ? null : member.memberId();
    }

    /** Empty unless the members that it kept are in their first session. */
    private static OptionalLong sincePromotionMs(Shard shard) {
        Cuts cuts = shard.cuts();
        if (cuts == null || cuts.lossy() || shard.access() != GroupAccess.OPEN) {
            return OptionalLong.empty();
        }
        Commit mark = shard.offset(GroupMark.group(shard.link().spec()), GroupMark.SLOT);
        long sinceMs = mark == null ? Long.MAX_VALUE : Math.max(0, System.currentTimeMillis() - mark.timestampMs());
        return sinceMs < Regrouping.FIRST_SESSION.toMillis() ? OptionalLong.of(sinceMs) : OptionalLong.empty();
    }
}
