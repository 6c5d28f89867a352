package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.TransactionOwners;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.core.link.Link;
import java.util.Objects;
import java.util.Set;
import java.util.function.Function;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.DeleteShareGroupOffsetsRequest;
import org.apache.kafka.common.requests.ShareAcknowledgeRequest;
import org.apache.kafka.common.requests.ShareFetchRequest;
import org.apache.kafka.common.requests.ShareFetchResponse;
import org.apache.kafka.common.requests.ShareGroupHeartbeatRequest;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Keeps a writer that may have been replaced from handing out, or acknowledging, a linked share group's records. */
final class ShareFence {
    private final Broker broker;
    private final Fence fence;
    private final Listeners listeners;
    private final UnlinkedSessions sessions;

    ShareFence(Broker broker, Fence fence) {
        this.broker = broker;
        this.fence = fence;
        listeners = new Listeners(broker);
        sessions = new UnlinkedSessions(broker);
        broker.provide(UnlinkedSessions.class, sessions);
    }

    void register() {
        Errors ofLeader = Errors.NOT_LEADER_OR_FOLLOWER;
        Errors ofCoordinator = Errors.COORDINATOR_LOAD_IN_PROGRESS;
        guard(
                ApiKeys.SHARE_FETCH,
                ofLeader,
                body -> ((ShareFetchRequest) body).data().groupId());
        guard(
                ApiKeys.SHARE_ACKNOWLEDGE,
                ofLeader,
                body -> ((ShareAcknowledgeRequest) body).data().groupId());
        guard(
                ApiKeys.SHARE_GROUP_HEARTBEAT,
                ofCoordinator,
                body -> ((ShareGroupHeartbeatRequest) body).data().groupId());
        guard(
                ApiKeys.ALTER_SHARE_GROUP_OFFSETS,
                ofCoordinator,
                body -> ((AlterShareGroupOffsetsRequest) body).data().groupId());
        guard(
                ApiKeys.DELETE_SHARE_GROUP_OFFSETS,
                ofCoordinator,
                body -> ((DeleteShareGroupOffsetsRequest) body).data().groupId());
    }

    /** Before the change, and again before its answer. */
    private void guard(ApiKeys api, Errors error, Function<AbstractRequest, @Nullable String> group) {
        broker.requests().before(api, request -> {
            sessions.note(request);
            // Only the coordinator can tell what a member reads.
            boolean closed = isClosed(group.apply(request.body()))
                    && !(mayBeUnlinked(request) && (api == ApiKeys.SHARE_GROUP_HEARTBEAT || sessions.include(request)));
            if (closed) {
                broker.requests().fail(request, error.exception());
            }
            return closed;
        });
        broker.requests()
                .after(
                        api,
                        (request, response) ->
                                isClosed(group.apply(request.body())) && !sendsOn(response) && !isUnlinked(request)
                                        ? Withdrawals.answer(request)
                                        : response);
    }

    private boolean mayBeUnlinked(Request request) {
        return listeners.followed(request) == null
                && broker.links().stream().noneMatch(TransactionOwners::hasAllTopics);
    }

    private boolean isUnlinked(Request request) {
        return mayBeUnlinked(request)
                && (request.body() instanceof ShareGroupHeartbeatRequest beat
                        ? broker.service(UnlinkedGroups.class)
                                .include(beat.apiKey(), beat.data().groupId())
                        : sessions.include(request));
    }

    /** Only such refusals make a consumer look for another broker. They hand out and acknowledge nothing. */
    private static boolean sendsOn(AbstractResponse response) {
        if (response instanceof ShareFetchResponse fetch) {
            short moved = Errors.NOT_LEADER_OR_FOLLOWER.code();
            var partitions = fetch.data().responses().stream()
                    .flatMap(topic -> topic.partitions().stream())
                    .toList();
            return partitions.isEmpty()
                    ? fetch.error() == Errors.SHARE_SESSION_NOT_FOUND
                    : partitions.stream()
                            .allMatch(each -> each.errorCode() == moved && each.acknowledgeErrorCode() == moved);
        }
        return response.errorCounts().keySet().equals(Set.of(Errors.NOT_COORDINATOR));
    }

    /** A share group that reads the standby's copy is the standby's own. */
    private boolean isClosed(@Nullable String group) {
        Link link = group == null ? null : broker.view().linkOfGroup(group);
        return link != null
                && link.phase().writerSide()
                && (!fence.takesWrites(link) || broker.view().closesGroup(Objects.requireNonNull(group)));
    }
}
