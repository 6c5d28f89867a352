package io.twinlog.agent.groups.coordinator;

import static io.twinlog.agent.broker.Private.method;
import static io.twinlog.agent.broker.Private.run;

import java.lang.reflect.Method;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import org.apache.kafka.common.message.SyncGroupResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorTimer;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.GroupMetadataManager;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupMember;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.modern.ModernGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.jspecify.annotations.Nullable;

/** The timers of one coordinator's members. Valid only inside one of its operations. */
public final class Sessions {
    private static final Method CANCEL = method(GroupMetadataManager.class, "cancelTimers", String.class, String.class);
    private static final Method COMPLETE_JOIN =
            method(GroupMetadataManager.class, "completeClassicGroupJoin", ClassicGroup.class);
    private static final Method CLASSIC_SESSION = method(
            GroupMetadataManager.class,
            "rescheduleClassicGroupMemberHeartbeat",
            ClassicGroup.class,
            ClassicGroupMember.class,
            long.class);
    private static final Method CONSUMER_SESSION = method(
            GroupMetadataManager.class, "scheduleConsumerGroupSessionTimeout", String.class, String.class, int.class);

    private static final Method EXPEL_THREAD = method(
            GroupMetadataManager.class, "streamsGroupFenceMemberOperation", String.class, String.class, String.class);
    private static final Method RENEW_CONSUMER = renewal("Consumer");
    private static final Method RENEW_STREAMS = renewal("Streams");
    private static final Method RENEW_SHARE = renewal("Share");
    private static final Method CONSUMER_INTERVAL =
            method(GroupMetadataManager.class, "consumerGroupHeartbeatIntervalMs", String.class);
    private static final Method STREAMS_INTERVAL =
            method(GroupMetadataManager.class, "streamsGroupHeartbeatIntervalMs", String.class);

    private final GroupMetadataManager groups;
    private final CoordinatorTimer<CoordinatorRecord> timer;

    Sessions(GroupCoordinatorShard shard) {
        groups = CoordinatorInternals.groups(shard);
        timer = CoordinatorInternals.timer(shard);
    }

    private static Method renewal(String protocol) {
        return method(
                GroupMetadataManager.class, "schedule" + protocol + "GroupSessionTimeout", String.class, String.class);
    }

    /** Looks every member up, so that a missing one stops the node at its start. */
    public static void check() {
        Objects.requireNonNull(CANCEL);
    }

    /** Gives each member a whole session from now, as Kafka does when a coordinator has loaded. */
    public void start() {
        groups.onLoaded();
    }

    /** Does to a member's timer what its heartbeat would, and writes nothing. */
    public void renew(@Nullable Group group, String id) {
        if (group instanceof ClassicGroup classic && classic.hasMember(id)) {
            ClassicGroupMember member = classic.member(id);
            run(() -> CLASSIC_SESSION.invoke(groups, classic, member, (long) member.sessionTimeoutMs()));
        } else if (group instanceof ConsumerGroup consumers && consumers.hasMember(id)) {
            Optional<Integer> own =
                    Objects.requireNonNull(consumers.members().get(id)).classicProtocolSessionTimeout();
            run(() -> own.isPresent()
                    ? CONSUMER_SESSION.invoke(groups, group.groupId(), id, own.get())
                    : RENEW_CONSUMER.invoke(groups, group.groupId(), id));
        } else if (group instanceof StreamsGroup streams && streams.hasMember(id)) {
            run(() -> RENEW_STREAMS.invoke(groups, group.groupId(), id));
        } else if (group instanceof ShareGroup share && share.hasMember(id)) {
            run(() -> RENEW_SHARE.invoke(groups, group.groupId(), id));
        }
    }

    /** For a group that is about to be removed. Kafka would leave its members' timers to fire on their return. */
    public void end(Group group) {
        String name = group.groupId();
        if (group instanceof ClassicGroup classic) {
            // A request that waits for a rebalance would hold its connection until it timed out.
            classic.completeAllJoinFutures(Errors.NOT_COORDINATOR);
            var moved = new SyncGroupResponseData().setErrorCode(Errors.NOT_COORDINATOR.code());
            classic.allMembers().forEach(member -> classic.completeSyncFuture(member, moved));
            timer.cancel("join-" + name);
            timer.cancel("sync-" + name);
            classic.allMemberIds().forEach(id -> timer.cancel("heartbeat-" + name + "-" + id));
        } else if (group instanceof ModernGroup<?> modern) {
            modern.members().keySet().forEach(id -> run(() -> CANCEL.invoke(groups, name, id)));
        } else if (group instanceof StreamsGroup streams) {
            streams.members().keySet().forEach(id -> run(() -> CANCEL.invoke(groups, name, id)));
        }
    }

    /** The time between heartbeats that a consumer or streams group's members are told. */
    public int intervalMs(Group group) {
        Method interval = group instanceof StreamsGroup ? STREAMS_INTERVAL : CONSUMER_INTERVAL;
        return (Integer) run(() -> interval.invoke(groups, group.groupId()));
    }

    /** A member's next heartbeat gives it a whole session again. */
    public void shorten(Group group, Predicate<String> which, int sessionMs) {
        if (group instanceof ClassicGroup classic) {
            classic.allMembers().stream()
                    .filter(member -> !member.isAwaitingJoin() && which.test(member.memberId()))
                    .forEach(member -> run(() -> CLASSIC_SESSION.invoke(groups, classic, member, (long) sessionMs)));
        } else if (group instanceof ConsumerGroup consumers) {
            consumers.members().keySet().stream()
                    .filter(which)
                    .forEach(id -> run(() -> CONSUMER_SESSION.invoke(groups, group.groupId(), id, sessionMs)));
        } else if (group instanceof StreamsGroup streams) {
            streams.members().keySet().stream()
                    .filter(which)
                    .forEach(id -> timer.schedule(
                            GroupMetadataManager.groupSessionTimeoutKey(group.groupId(), id),
                            sessionMs,
                            TimeUnit.MILLISECONDS,
                            true,
                            () -> result(EXPEL_THREAD, group.groupId(), id, "it was not heard after a flip")));
        }
    }

    /** Whether a classic group is in its first rebalance. */
    public static boolean isForming(@Nullable Group group) {
        return group instanceof ClassicGroup classic
                && classic.isInState(ClassicGroupState.PREPARING_REBALANCE)
                && classic.previousState() == ClassicGroupState.EMPTY;
    }

    /** Ends that rebalance a while after the present operation, if the group has enough members by then. */
    public void form(String name, int members, Duration delay) {
        String key = "twinlog-join-" + delay.toMillis() + "-" + name;
        timer.schedule(key, delay.toMillis(), TimeUnit.MILLISECONDS, false, () -> {
            if (groups.groupIds().contains(name)
                    && groups.group(name) instanceof ClassicGroup classic
                    && isForming(classic)
                    && classic.numMembers() >= members) {
                return result(COMPLETE_JOIN, classic);
            }
            return new CoordinatorResult<>(List.of());
        });
    }

    @SuppressWarnings("unchecked")
    private CoordinatorResult<Void, CoordinatorRecord> result(Method operation, Object... arguments) {
        return (CoordinatorResult<Void, CoordinatorRecord>) run(() -> operation.invoke(groups, arguments));
    }
}
