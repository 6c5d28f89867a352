package io.twinlog.agent.protocol;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Unconfirmed;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.agent.fence.Name;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Link;
import io.twinlog.core.sync.AccessScope;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.protocol.ApiKeys;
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
    private static final Set<ApiKeys> DESCRIPTIONS = EnumSet.of(
            ApiKeys.DESCRIBE_GROUPS,
            ApiKeys.CONSUMER_GROUP_DESCRIBE,
            ApiKeys.STREAMS_GROUP_DESCRIBE,
            ApiKeys.SHARE_GROUP_DESCRIBE,
            ApiKeys.DESCRIBE_CONFIGS,
            ApiKeys.DESCRIBE_TOPIC_PARTITIONS,
            ApiKeys.DESCRIBE_PRODUCERS);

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
        Followed followed = listeners.of(request);
        return new AccessScope(link.spec(), List.of(), Set.of())
                        .coversPrincipal(request.context().principal().toString())
                && (followed != null
                        ? followed.includes(link)
                        : (AccessScope.includes(link.spec().topics(), "") || describes(request, link))
                                && !administers(request));
    }

    private boolean describes(Request request, Link link) {
        return DESCRIPTIONS.contains(request.header().apiKey())
                && Name.in(request, broker.view())
                        .anyMatch(name -> name.type() == ResourceType.GROUP
                                ? link.spec().coversGroup(name.name())
                                : name.type() == ResourceType.TOPIC
                                        && link.spec().coversTopic(name.name()));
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
