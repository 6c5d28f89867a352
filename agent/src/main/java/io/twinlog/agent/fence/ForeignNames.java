package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.errors.InvalidRequestException;
import org.apache.kafka.common.errors.PolicyViolationException;
import org.apache.kafka.common.message.AddOffsetsToTxnRequestData;
import org.apache.kafka.common.message.DeleteRecordsRequestData;
import org.apache.kafka.common.message.ProduceRequestData;
import org.apache.kafka.common.message.ShareFetchRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.ShareGroupHeartbeatResponse;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Where links share a listener, keeps a transaction to its ID's link, and a share group to its own. Their coordinators and
 * leaders must be in one cluster. It refuses also while they are, so that an application fails in testing, and not at a flip.
 */
final class ForeignNames {
    private static final Logger LOG = LoggerFactory.getLogger(ForeignNames.class);

    private final Broker broker;
    private final Listeners listeners;

    ForeignNames(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
    }

    void register() {
        List.of(
                        ApiKeys.PRODUCE,
                        ApiKeys.DELETE_RECORDS,
                        ApiKeys.ADD_PARTITIONS_TO_TXN,
                        ApiKeys.ADD_OFFSETS_TO_TXN,
                        ApiKeys.TXN_OFFSET_COMMIT,
                        ApiKeys.SHARE_GROUP_HEARTBEAT,
                        ApiKeys.SHARE_FETCH)
                .forEach(api -> broker.requests().before(api, this::intercept));
    }

    private boolean intercept(Request request) {
        LinkView view = broker.view();
        if (view.shared().isEmpty()) {
            return false;
        }
        ApiMessage body = request.body().data();
        TransactionRequest asked = TransactionRequest.of(request);
        if (body instanceof ProduceRequestData write && write.transactionalId() != null) {
            checkTransaction(request, write.transactionalId(), Name.in(request, view));
        } else if (body instanceof AddOffsetsToTxnRequestData add) {
            checkTransaction(request, add.transactionalId(), Stream.of(Name.ofGroup(add.groupId())));
        } else if (asked != null) {
            checkTransaction(request, asked.id(), asked.topics().stream().map(Name::ofTopic));
        } else if (body instanceof TxnOffsetCommitRequestData commit) {
            checkTransaction(
                    request,
                    commit.transactionalId(),
                    Stream.concat(
                            Stream.of(Name.ofGroup(commit.groupId())),
                            commit.topics().stream().map(topic -> Name.ofTopic(view, topic.name(), topic.topicId()))));
        } else if (body instanceof ShareGroupHeartbeatRequestData beat && beat.subscribedTopicNames() != null) {
            Optional<String> reason = objection(
                    request,
                    beat.groupId(),
                    beat.subscribedTopicNames().stream().map(Name::ofTopic));
            // Kafka's own refusal would drop the text.
            reason.ifPresent(text -> broker.requests()
                    .respond(
                            request,
                            new ShareGroupHeartbeatResponse(new ShareGroupHeartbeatResponseData()
                                    .setErrorCode(Errors.INVALID_REQUEST.code())
                                    .setErrorMessage(text))));
            return reason.isPresent();
        } else if (body instanceof ShareFetchRequestData fetch) {
            objection(
                            request,
                            fetch.groupId(),
                            fetch.topics().stream().map(topic -> Name.ofTopic(view, null, topic.topicId())))
                    .ifPresent(text -> {
                        throw new InvalidRequestException(text);
                    });
        } else if (body instanceof DeleteRecordsRequestData) {
            ClusterRequests.checkOneLink(request, listeners);
        }
        return false;
    }

    /** A direct listener's transactions too, since one link must carry all that an ID has done. */
    private void checkTransaction(Request request, String id, Stream<Name> names) {
        // A replay writes one link at a time, at its writer, and ends its transactions before it returns.
        if (id.equals(Internal.REPLAY_ID) && listeners.of(request) == null) {
            return;
        }
        LinkView view = broker.view();
        names.forEach(name -> view.shared().forEach(followed -> {
            Link its = name.link(view, followed);
            Link owner = followed.ofId(id);
            if (its != null && !its.name().equals(owner.name())) {
                String remedy = id.equals(Internal.REPLAY_ID)
                        ? "give --writer a direct listener"
                        : "keep the transaction in one link, and name its ID there with 'twinlog link alter --transactional-ids'";
                String reason = "Transactional ID %s belongs to link %s, and %s to link %s; %s."
                        .formatted(id, owner.name(), name.name(), its.name(), remedy);
                // Most answers have no room for it.
                LOG.warn("Refused a {} request. {}", request.header().apiKey(), reason);
                throw new PolicyViolationException(reason);
            }
        }));
    }

    private Optional<String> objection(Request request, @Nullable String shareGroup, Stream<Name> topics) {
        LinkView view = broker.view();
        Followed followed = listeners.of(request);
        Link owner = followed == null || shareGroup == null
                ? null
                : Name.ofGroup(shareGroup).link(view, followed);
        if (followed == null || owner == null) {
            return Optional.empty();
        }
        return topics.flatMap(topic -> Stream.ofNullable(topic.link(view, followed))
                        .filter(its -> !its.name().equals(owner.name()))
                        .map(its ->
                                "Share group %s belongs to link %s, and %s to link %s; read it with a group of that link."
                                        .formatted(shareGroup, owner.name(), topic.name(), its.name())))
                .findFirst();
    }
}
