package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.broker.Withdrawals;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessScope;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.config.ConfigResource;
import org.apache.kafka.common.message.ConsumerGroupDescribeRequestData;
import org.apache.kafka.common.message.DescribeConfigsRequestData;
import org.apache.kafka.common.message.DescribeGroupsRequestData;
import org.apache.kafka.common.message.DescribeProducersResponseData;
import org.apache.kafka.common.message.DescribeTopicPartitionsRequestData;
import org.apache.kafka.common.message.ShareGroupDescribeRequestData;
import org.apache.kafka.common.message.StreamsGroupDescribeRequestData;
import org.apache.kafka.common.resource.Resource;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.common.security.auth.KafkaPrincipal;
import org.apache.kafka.network.Request;

/**
 * Hangs up on a link's users while this broker's metadata may be a backup's, since they may have been revoked. A listener
 * that can also serve unlinked topics stays open, so that an ordinary restart does not close those, but it describes
 * no linked group or topic. Metadata is still answered, since a client asks for all of its topics at once.
 */
final class UnconfirmedLogins {
    private final Broker broker;
    private final Unconfirmed unconfirmed;
    private final Listeners listeners;

    UnconfirmedLogins(Broker broker, Unconfirmed unconfirmed, Listeners listeners) {
        this.broker = broker;
        this.unconfirmed = unconfirmed;
        this.listeners = listeners;
        EnumSet.complementOf(EnumSet.copyOf(ClosedCluster.ALWAYS_SERVED))
                .forEach(api -> broker.requests().before(api, this::intercept));
    }

    private boolean intercept(Request request) {
        boolean refused = unconfirmed.includesAny()
                && !request.context().principal().equals(KafkaPrincipal.ANONYMOUS)
                && broker.view().links().stream()
                        .anyMatch(link -> unconfirmed.includes(link) && isOnlyFor(link, request));
        if (refused) {
            broker.requests().apis().requestChannel().closeConnection(request, Map.of());
        }
        return refused;
    }

    private boolean isOnlyFor(Link link, Request request) {
        Link followed = listeners.followed(request);
        return new AccessScope(link.spec(), List.of(), Set.of())
                        .coversPrincipal(request.context().principal().toString())
                && (followed != null
                        ? followed.name().equals(link.name())
                        : (AccessScope.includes(link.spec().topics(), "")
                                        || describedGroups(request).stream().anyMatch(link.spec()::coversGroup)
                                        || describedTopics(request).stream().anyMatch(link.spec()::coversTopic))
                                && !administers(request));
    }

    private static List<String> describedGroups(Request request) {
        Object asked = request.body().data();
        return switch (request.header().apiKey()) {
            case DESCRIBE_GROUPS -> ((DescribeGroupsRequestData) asked).groups();
            case CONSUMER_GROUP_DESCRIBE -> ((ConsumerGroupDescribeRequestData) asked).groupIds();
            case STREAMS_GROUP_DESCRIBE -> ((StreamsGroupDescribeRequestData) asked).groupIds();
            case SHARE_GROUP_DESCRIBE -> ((ShareGroupDescribeRequestData) asked).groupIds();
            case DESCRIBE_CONFIGS -> settingsOf(ConfigResource.Type.GROUP, (DescribeConfigsRequestData) asked);
            default -> List.of();
        };
    }

    private static List<String> describedTopics(Request request) {
        Object asked = request.body().data();
        return switch (request.header().apiKey()) {
            case DESCRIBE_TOPIC_PARTITIONS ->
                ((DescribeTopicPartitionsRequestData) asked)
                        .topics().stream().map(topic -> topic.name()).toList();
            // The request's own list has another type in Kafka 4.3.
            case DESCRIBE_PRODUCERS ->
                ((DescribeProducersResponseData) Withdrawals.answer(request).data())
                        .topics().stream().map(topic -> topic.name()).toList();
            case DESCRIBE_CONFIGS -> settingsOf(ConfigResource.Type.TOPIC, (DescribeConfigsRequestData) asked);
            default -> List.of();
        };
    }

    private static List<String> settingsOf(ConfigResource.Type type, DescribeConfigsRequestData asked) {
        return asked.resources().stream()
                .filter(resource -> resource.resourceType() == type.id())
                .map(resource -> resource.resourceName())
                .toList();
    }

    /** Rights on the cluster do not cross, so the other cluster cannot have revoked them. */
    private boolean administers(Request request) {
        return Stream.of(AclOperation.CLUSTER_ACTION, AclOperation.DESCRIBE)
                .anyMatch(operation -> broker.requests()
                        .apis()
                        .authHelper()
                        .authorize(
                                request.context(),
                                operation,
                                ResourceType.CLUSTER,
                                Resource.CLUSTER_NAME,
                                false,
                                false,
                                1));
    }
}
