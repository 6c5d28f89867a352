package io.twinlog.agent.groups.coordinator;

import java.nio.BufferUnderflowException;
import java.nio.ByteBuffer;
import java.util.Set;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.JoinGroupRequestData;
import org.apache.kafka.common.message.ShareGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupTopologyValue;
import org.apache.kafka.coordinator.group.modern.ModernGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.jspecify.annotations.Nullable;

/** Reads which topics a group's members ask for, whichever protocol they speak. */
public final class Subscriptions {
    /** Stands for topics that are not named, or cannot be read. No topic is called so. */
    static final String ANY = "*";

    private Subscriptions() {}

    static Stream<String> of(@Nullable Group group) {
        if (group == null || group.isEmpty()) {
            return Stream.empty();
        }
        if (group instanceof ClassicGroup classic) {
            // They are known from the end of its first rebalance on.
            return classic.subscribedTopics().orElse(Sessions.isForming(group) ? Set.of() : Set.of(ANY)).stream();
        }
        if (group instanceof ModernGroup<?> modern) {
            return modern.subscribedTopicNames().keySet().stream();
        }
        return group instanceof StreamsGroup streams && streams.topology().isPresent()
                ? streams.topology().get().subtopologies().values().stream()
                        .flatMap(part -> part.sourceTopics().stream())
                : Stream.of(ANY);
    }

    static Stream<String> of(CoordinatorRecord membership) {
        ApiMessage value = membership.value().message();
        if (value instanceof GroupMetadataValue classic) {
            return classic.members().stream().flatMap(member -> classic(classic.protocolType(), member.subscription()));
        }
        if (value instanceof ConsumerGroupMemberMetadataValue member) {
            return member.subscribedTopicNames().stream();
        }
        if (value instanceof ConsumerGroupRegularExpressionValue pattern) {
            return pattern.topics().stream();
        }
        return value instanceof StreamsGroupTopologyValue topology
                ? topology.subtopologies().stream().flatMap(part -> part.sourceTopics().stream())
                : Stream.empty();
    }

    /** Those that a member's request adds. A pattern's are resolved later, and before they are assigned. */
    public static Stream<String> askedFor(Object request) {
        if (request instanceof JoinGroupRequestData join) {
            return join.protocols().stream().flatMap(protocol -> classic(join.protocolType(), protocol.metadata()));
        }
        if (request instanceof ConsumerGroupHeartbeatRequestData heartbeat
                && heartbeat.subscribedTopicNames() != null) {
            return heartbeat.subscribedTopicNames().stream();
        }
        if (request instanceof ShareGroupHeartbeatRequestData heartbeat && heartbeat.subscribedTopicNames() != null) {
            return heartbeat.subscribedTopicNames().stream();
        }
        return request instanceof StreamsGroupHeartbeatRequestData heartbeat && heartbeat.topology() != null
                ? heartbeat.topology().subtopologies().stream().flatMap(part -> part.sourceTopics().stream())
                : Stream.empty();
    }

    private static Stream<String> classic(String protocolType, byte[] subscription) {
        try {
            return ConsumerProtocol.PROTOCOL_TYPE.equals(protocolType)
                    ? ConsumerProtocol.deserializeSubscription(ByteBuffer.wrap(subscription)).topics().stream()
                    : Stream.of(ANY);
        } catch (SchemaException | BufferUnderflowException unreadable) {
            return Stream.of(ANY);
        }
    }
}
