package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Requests;
import io.twinlog.core.link.Link;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.AlterConfigsResponse;
import org.apache.kafka.common.requests.CreatePartitionsResponse;
import org.apache.kafka.common.requests.CreateTopicsResponse;
import org.apache.kafka.common.requests.DeleteTopicsResponse;
import org.apache.kafka.common.requests.IncrementalAlterConfigsResponse;
import org.apache.kafka.network.Request;

/**
 * Has a following client repeat a refused change of a topic, or of a group's settings, until it reaches the writer. A
 * refusal is final only if this cluster wrote the link throughout. The controller cannot say so itself: it does not know
 * the listener, and the broker would ask it again instead of the client.
 */
final class TopicChanges {
    private static final List<ApiKeys> APIS = List.of(
            ApiKeys.CREATE_TOPICS,
            ApiKeys.CREATE_PARTITIONS,
            ApiKeys.DELETE_TOPICS,
            ApiKeys.ALTER_CONFIGS,
            ApiKeys.INCREMENTAL_ALTER_CONFIGS);

    private final Listeners listeners;
    private final Predicate<Link> takesChanges;
    private final Supplier<CompletableFuture<List<Link>>> controllersLinks;
    /** The link as it was when a change began, if it took changes then. The keys are weak. */
    private final Map<Request, Link> began = Collections.synchronizedMap(new WeakHashMap<>());

    TopicChanges(
            Listeners listeners,
            Predicate<Link> takesChanges,
            Supplier<CompletableFuture<List<Link>>> controllersLinks) {
        this.listeners = listeners;
        this.takesChanges = takesChanges;
        this.controllersLinks = controllersLinks;
    }

    void register(Requests requests) {
        for (ApiKeys api : APIS) {
            requests.before(api, this::begins);
            requests.hold(api, this::answered);
        }
    }

    boolean begins(Request request) {
        Link link = listeners.followed(request);
        if (link != null && takesChanges.test(link)) {
            began.put(request, link);
        }
        return false;
    }

    /** Asks the controller, since this broker may not have heard of the fence yet. */
    CompletableFuture<?> answered(Request request, AbstractResponse response) {
        Link link = began.remove(request);
        if (listeners.followed(request) == null || !response.errorCounts().containsKey(Errors.POLICY_VIOLATION)) {
            return CompletableFuture.completedFuture(null);
        }
        CompletableFuture<Boolean> isFinal = link == null
                ? CompletableFuture.completedFuture(false)
                : controllersLinks
                        .get()
                        .handle((now, failure) -> failure == null
                                && now.stream().map(Link::at).anyMatch(link.at()::equals)
                                && takesChanges.test(link));
        return isFinal.thenAccept(stands -> {
            if (!stands) {
                makeRetriable(response);
            }
        });
    }

    private static void makeRetriable(AbstractResponse response) {
        if (response instanceof CreateTopicsResponse created) {
            created.data().topics().forEach(topic -> soften(topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof CreatePartitionsResponse grown) {
            grown.data().results().forEach(topic -> soften(topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof DeleteTopicsResponse deleted) {
            deleted.data().responses().forEach(topic -> soften(topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof AlterConfigsResponse altered) {
            altered.data().responses().forEach(topic -> soften(topic.errorCode(), topic::setErrorCode));
        } else if (response instanceof IncrementalAlterConfigsResponse altered) {
            altered.data().responses().forEach(topic -> soften(topic.errorCode(), topic::setErrorCode));
        }
    }

    private static void soften(short error, Consumer<Short> replace) {
        if (error == Errors.POLICY_VIOLATION.code()) {
            replace.accept(Errors.NOT_CONTROLLER.code());
        }
    }
}
