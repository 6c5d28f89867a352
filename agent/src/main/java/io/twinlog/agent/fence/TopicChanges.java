package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.controller.PassedLeases;
import io.twinlog.agent.controller.TopicGuard;
import io.twinlog.core.link.Link;
import java.util.List;
import java.util.function.Consumer;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterConfigsResponse;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.jspecify.annotations.Nullable;

/**
 * Has a following client repeat a change of a topic, or of a group's settings, that a switchover's fence refused, until it
 * reaches the writer. The controller cannot say so itself: it does not know the listener, and the broker would ask it again instead of the client.
 */
final class TopicChanges {
    private static final List<ApiKeys> APIS = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS);

    private TopicChanges() {}

    static void register(Broker broker, Listeners listeners) {
        APIS.forEach(api -> broker.requests().after(api, (request, response) -> {
            Link link = listeners.followed(request);
            if (link != null) {
                makeRetriable(link, response);
            }
            return response;
        }));
    }

    /** Goes by the refusal's words, since this broker may not have heard of the fence yet. */
    static void makeRetriable(Link link, AbstractResponse response) {
        if (response instanceof CreateTopicsResponse created) {
            created.data().topics().forEach(topic -> reword(link, topic.errorMessage(), topic::setErrorCode));
        } else if (response instanceof CreatePartitionsResponse grown) {
            grown.data().results().forEach(topic -> reword(link, topic.errorMessage(), topic::setErrorCode));
        } else if (response instanceof DeleteTopicsResponse deleted) {
            deleted.data().responses().forEach(topic -> reword(link, topic.errorMessage(), topic::setErrorCode));
        } else if (response instanceof AlterConfigsResponse altered) {
            altered.data().responses().forEach(topic -> reword(link, topic.errorMessage(), topic::setErrorCode));
        } else if (response instanceof IncrementalAlterConfigsResponse altered) {
            altered.data().responses().forEach(topic -> reword(link, topic.errorMessage(), topic::setErrorCode));
        }
    }

    private static void reword(Link link, @Nullable String reason, Consumer<Short> error) {
        if (reason != null
                && (reason.contains(TopicGuard.notWriter(link)) || reason.endsWith(PassedLeases.noLease(link)))) {
            error.accept(Errors.NOT_CONTROLLER.code());
        }
    }
}
