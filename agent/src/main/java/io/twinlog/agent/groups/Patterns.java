package io.twinlog.agent.groups;

import io.twinlog.agent.producers.SequenceGaps;
import io.twinlog.core.link.Internal;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Collectors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.MetadataRequest;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.coordinator.group.modern.consumer.ResolvedRegularExpression;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/** Keeps Twinlog's topics out of the subscriptions by pattern that take no notice of a topic's being internal. */
public final class Patterns {
    private Patterns() {}

    /** For the patterns that a coordinator resolves. Null if that failed. */
    public static @Nullable Map<String, ResolvedRegularExpression> narrow(
            @Nullable Map<String, ResolvedRegularExpression> resolved) {
        if (resolved == null) {
            return null;
        }
        Map<String, ResolvedRegularExpression> narrowed = new HashMap<>();
        resolved.forEach((pattern, found) -> narrowed.put(
                pattern,
                new ResolvedRegularExpression(
                        found.topics().stream()
                                .filter(topic -> !Internal.isTwinlogs(topic))
                                .collect(Collectors.toSet()),
                        found.version(),
                        found.timestamp())));
        return narrowed;
    }

    /** Only Java's consumer leaves internal topics out. Kafka's tools are Java too, and must see them to move them. */
    static AbstractResponse narrowListing(Request request, AbstractResponse response) {
        if (request.body(MetadataRequest.class).isAllTopics() && !SequenceGaps.isJava(request.context())) {
            ((MetadataResponse) response).data().topics().removeIf(topic -> Internal.isTwinlogs(topic.name()));
        }
        return response;
    }
}
