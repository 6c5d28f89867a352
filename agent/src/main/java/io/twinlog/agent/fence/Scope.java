package io.twinlog.agent.fence;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Followed;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import org.apache.kafka.common.acl.AclOperation;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.MetadataResponseData.MetadataResponseTopic;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.MetadataResponse;
import org.apache.kafka.common.resource.ResourceType;
import org.apache.kafka.network.Request;
import org.apache.kafka.server.authorizer.AuthorizableRequestContext;

/**
 * Narrows what the ACLs allow, so that each of Kafka's requests refuses in its own way: nobody reads or writes
 * Twinlog's topics, and a following listener serves only what moves with its links.
 */
final class Scope {
    private final Broker broker;
    private final Listeners listeners;
    private final ListenerUse use = new ListenerUse(System::nanoTime);

    Scope(Broker broker, Listeners listeners) {
        this.broker = broker;
        this.listeners = listeners;
        broker.provide(ListenerUse.class, use);
        broker.requests().after(ApiKeys.METADATA, Scope::markInternal);
        broker.requests().after(ApiKeys.LIST_GROUPS, this::listOwnGroups);
        broker.calls().following(listener -> listeners.of(listener) != null);
        new ClusterRequests(broker, listeners).register();
    }

    boolean allows(AuthorizableRequestContext client, AclOperation operation, ResourceType type, String name) {
        if (name == null) {
            return true;
        }
        Followed followed = listeners.of(client.listenerName());
        if (followed != null) {
            for (Link link : followed.links()) {
                if (isIn(broker.view(), link.spec(), type, name)) {
                    if (link.spec().hasJoining()) {
                        use.saw(client.listenerName(), operation, type, name);
                    }
                    // Kafka checks no name for a client that may act as a broker.
                    return operation != AclOperation.CLUSTER_ACTION;
                }
            }
            return false;
        }
        use.saw(client.listenerName(), operation, type, name);
        return type != ResourceType.TOPIC
                || !Internal.isTwinlogs(name)
                || (operation != AclOperation.READ
                        && operation != AclOperation.WRITE
                        && operation != AclOperation.DELETE);
    }

    static boolean isIn(LinkView view, Followed followed, ResourceType type, String name) {
        return followed.links().stream().anyMatch(link -> isIn(view, link.spec(), type, name));
    }

    private static boolean isIn(LinkView view, LinkSpec link, ResourceType type, String name) {
        return switch (type) {
            case TOPIC -> link.coversTopic(name);
            case GROUP -> view.hasGroup(link, name);
            default -> true;
        };
    }

    /** Kafka lists every group, unfiltered, to whoever may describe the cluster. */
    private AbstractResponse listOwnGroups(Request request, AbstractResponse response) {
        Followed followed = listeners.of(request);
        ListGroupsResponseData data = ((ListGroupsResponse) response).data();
        data.setGroups(data.groups().stream()
                .filter(group -> !Internal.isTwinlogs(group.groupId())
                        && (followed == null || isIn(broker.view(), followed, ResourceType.GROUP, group.groupId())))
                .toList());
        return response;
    }

    /** Keeps Twinlog's topics out of subscriptions by pattern. */
    private static AbstractResponse markInternal(Request request, AbstractResponse response) {
        for (MetadataResponseTopic topic : ((MetadataResponse) response).data().topics()) {
            if (topic.name() != null && Internal.isTwinlogs(topic.name())) {
                topic.setIsInternal(true);
            }
        }
        return response;
    }
}
