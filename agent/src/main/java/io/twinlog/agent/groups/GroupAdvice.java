package io.twinlog.agent.groups;

import io.twinlog.agent.groups.coordinator.Admission;
import io.twinlog.agent.groups.coordinator.Loads;
import io.twinlog.agent.groups.promotion.EarlyMarkers;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import net.bytebuddy.asm.Advice;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.requests.TransactionResult;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.apache.kafka.coordinator.group.GroupCoordinatorShard;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;
import org.jspecify.annotations.Nullable;

/** The advice that joins the group coordinator to {@link GroupHooks}. */
@SuppressWarnings("UnusedVariable")
final class GroupAdvice {
    private GroupAdvice() {}

    static final class Member {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.This GroupCoordinatorShard shard,
                @Advice.Argument(0) AuthorizableRequestContext client,
                @Advice.Argument(1) Object request) {
            GroupHooks.member(shard, client, request);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.This GroupCoordinatorShard shard,
                @Advice.Argument(0) AuthorizableRequestContext client,
                @Advice.Argument(1) Object request,
                @Advice.Return CoordinatorResult<?, ?> result) {
            GroupHooks.memberAnswered(shard, client, request, result);
        }
    }

    static final class Change {
        @Advice.OnMethodEnter
        static Admission enter(
                @Advice.This GroupCoordinatorShard shard,
                @Advice.Argument(0) AuthorizableRequestContext client,
                @Advice.Argument(1) Object request) {
            return GroupHooks.beforeChange(shard, client, request);
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Enter Admission admission,
                @Advice.Return(readOnly = false) CoordinatorResult<?, CoordinatorRecord> result) {
            result = GroupHooks.afterChange(admission, result);
        }
    }

    static final class Fetch {
        @Advice.OnMethodEnter
        static void enter(
                @Advice.This GroupCoordinatorShard shard,
                @Advice.Argument(value = 0, readOnly = false) OffsetFetchRequestGroup request,
                @Advice.Argument(1) long logEnd) {
            request = GroupHooks.beforeFetch(shard, request, logEnd);
        }

        @Advice.OnMethodExit
        static void exit(@Advice.This GroupCoordinatorShard shard, @Advice.Return OffsetFetchResponseGroup answer) {
            GroupHooks.afterFetch(shard, answer);
        }
    }

    static final class Marker {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static @Nullable CompletableFuture<Void> enter(
                @Advice.Argument(0) TopicPartition partition,
                @Advice.Argument(1) long producerId,
                @Advice.Argument(2) short producerEpoch,
                @Advice.Argument(3) int coordinatorEpoch,
                @Advice.Argument(4) TransactionResult result,
                @Advice.Argument(5) short transactionVersion) {
            return GroupHooks.marker(new EarlyMarkers.Marker(
                    partition, producerId, producerEpoch, coordinatorEpoch, result, transactionVersion));
        }

        @Advice.OnMethodExit
        static void exit(
                @Advice.Enter @Nullable CompletableFuture<Void> taken,
                @Advice.Return(readOnly = false) CompletableFuture<Void> written) {
            if (taken != null) {
                written = taken;
            }
        }
    }

    static final class Load {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(1) Object coordinator, @Advice.Return(readOnly = false) CompletableFuture<?> load) {
            load = Loads.began(coordinator, load);
        }
    }

    static final class Transition {
        @Advice.OnMethodEnter(skipOn = Advice.OnNonDefaultValue.class)
        static boolean enter(
                @Advice.FieldValue("coordinator") Object coordinator,
                @Advice.FieldValue("state") Enum<?> from,
                @Advice.Argument(0) Enum<?> to) {
            return Loads.isAnothersOutcome(coordinator, from, to);
        }
    }

    static final class Pattern {
        @Advice.OnMethodExit
        static void exit(
                @Advice.Argument(0) AuthorizableRequestContext member,
                @Advice.Return(readOnly = false) Map<String, ResolvedRegularExpression> resolved) {
            resolved = Patterns.narrow(member, resolved);
        }
    }

    static final class Expire {
        @Advice.OnMethodExit
        static void exit(
                @Advice.This GroupCoordinatorShard shard,
                @Advice.Return(readOnly = false) CoordinatorResult<Void, CoordinatorRecord> result) {
            result = GroupHooks.expiring(shard, result);
        }
    }
}
