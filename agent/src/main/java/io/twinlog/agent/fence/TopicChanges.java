package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Leases;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Link;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.apache.kafka.common.config.ConfigResource;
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
 * Has a following client repeat a change of a topic that a switchover's fence refused, until it reaches the writer. The
 * controller cannot say so itself: it does not know the listener, and the broker would ask it again instead of the client.
 */
final class TopicChanges {
    private static final List<ApiKeys> APIS = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS);

    private static final Duration TIMEOUT = Duration.ofSeconds(2);

    private TopicChanges() {}

    static void register(Broker broker, Listeners listeners) {
        APIS.forEach(api -> broker.requests().hold(api, (request, response) -> {
            Link link = listeners.followed(request);
            if (link == null || !response.errorCounts().containsKey(Errors.POLICY_VIOLATION)) {
                return CompletableFuture.completedFuture(null);
            }
            // This broker may not have heard of the fence yet.
            return broker.network()
                    .call(Address.CONTROLLER, new Store.ReadLinks(), TIMEOUT)
                    .handle((stored, failure) -> failure == null ? stored.links() : List.of(link))
                    .thenAccept(stored -> makeRetriable(
                            link, stored, broker.service(Leases.class).holds(link), response));
        }));
    }

    /**
     * Unless the cluster has plainly been the link's writer throughout. Another policy's refusal may then be repeated too,
     * and gets its final answer from the writer.
     *
     * @param stored the links as the controller has them, after its refusal
     */
    static void makeRetriable(Link link, List<Link> stored, boolean leased, AbstractResponse response) {
        if (leased
                && link.phase().takesWrites()
                && stored.stream().anyMatch(now -> now.at().equals(link.at()))) {
            return;
        }
        if (response instanceof CreateTopicsResponse created) {
            created.data()
                    .topics()
                    .forEach(topic -> reword(link, topic.name(), topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof CreatePartitionsResponse grown) {
            grown.data().results().forEach(topic -> reword(link, topic.name(), topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof DeleteTopicsResponse deleted) {
            deleted.data()
                    .responses()
                    .forEach(topic -> reword(link, topic.name(), topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof AlterConfigsResponse altered) {
            altered.data().responses().stream()
                    .filter(resource -> isTopic(resource.resourceType()))
                    .forEach(topic -> reword(link, topic.resourceName(), topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof IncrementalAlterConfigsResponse altered) {
            altered.data().responses().stream()
                    .filter(resource -> isTopic(resource.resourceType()))
                    .forEach(topic -> reword(link, topic.resourceName(), topic.errorCode(), topic::setErrorCode));
        }
    }

    private static boolean isTopic(byte resourceType) {
        return resourceType == ConfigResource.Type.TOPIC.id();
    }

    private static void reword(Link link, @Nullable String topic, short error, Consumer<Short> setError) {
        if (error == Errors.POLICY_VIOLATION.code()
                && topic != null
                && link.spec().coversTopic(topic)) {
            setError.accept(Errors.NOT_CONTROLLER.code());
        }
    }
}
