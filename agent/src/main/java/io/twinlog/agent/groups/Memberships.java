package io.twinlog.agent.groups;

import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import java.nio.ByteBuffer;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.jspecify.annotations.Nullable;

/** Reads what a failover must know of a group's members from their records. Streams groups commit every partition. */
final class Memberships {
    private Memberships() {}

    static WriterGroup.Members read(List<CoordinatorRecord> membership, TopicsImage topics) {
        Set<Slot> assigned = new HashSet<>();
        boolean anyStatic = false;
        for (CoordinatorRecord record : membership) {
            ApiMessage value = record.value().message();
            if (value instanceof GroupMetadataValue classic) {
                for (var member : classic.members()) {
                    anyStatic |= member.groupInstanceId() != null;
                    if (ConsumerProtocol.PROTOCOL_TYPE.equals(classic.protocolType())) {
                        addClassic(member.assignment(), assigned);
                    }
                }
            } else if (value instanceof ConsumerGroupMemberMetadataValue member) {
                anyStatic |= member.instanceId() != null;
            } else if (value instanceof StreamsGroupMemberMetadataValue member) {
                anyStatic |= member.instanceId() != null;
            } else if (value instanceof ConsumerGroupCurrentMemberAssignmentValue member) {
                for (var held : member.assignedPartitions()) {
                    TopicImage topic = topics.getTopic(held.topicId());
                    if (topic != null) {
                        held.partitions().forEach(index -> assigned.add(new Slot(topic.name(), index)));
                    }
                }
            }
        }
        return new WriterGroup.Members(assigned, anyStatic);
    }

    static boolean hasMembers(List<CoordinatorRecord> membership) {
        return membership.stream()
                .map(record -> record.value().message())
                .anyMatch(value -> value instanceof ConsumerGroupMemberMetadataValue
                        || value instanceof StreamsGroupMemberMetadataValue
                        || (value instanceof GroupMetadataValue classic
                                && !classic.members().isEmpty()));
    }

    static int classicSize(List<CoordinatorRecord> membership) {
        return membership.stream()
                .mapToInt(record -> record.value().message() instanceof GroupMetadataValue classic
                        ? classic.members().size()
                        : 0)
                .sum();
    }

    static boolean hasStreamsMembers(List<CoordinatorRecord> membership) {
        return membership.stream()
                .anyMatch(record -> record.value().message() instanceof StreamsGroupMemberMetadataValue);
    }

    /** The group's epoch or generation if a member has that client ID, and otherwise -1. */
    static int epochOf(@Nullable Group group, String clientId) {
        if (group instanceof ClassicGroup classic) {
            return classic.allMembers().stream().anyMatch(member -> clientId.equals(member.clientId()))
                    ? classic.generationId()
                    : -1;
        }
        if (group instanceof ConsumerGroup modern) {
            return modern.members().values().stream().anyMatch(member -> clientId.equals(member.clientId()))
                    ? modern.groupEpoch()
                    : -1;
        }
        return group instanceof StreamsGroup streams
                        && streams.members().values().stream().anyMatch(member -> clientId.equals(member.clientId()))
                ? streams.groupEpoch()
                : -1;
    }

    private static void addClassic(byte[] assignment, Set<Slot> assigned) {
        try {
            ConsumerProtocol.deserializeAssignment(ByteBuffer.wrap(assignment))
                    .partitions()
                    .forEach(each -> assigned.add(new Slot(each.topic(), each.partition())));
        } catch (SchemaException unreadable) {
            // The group's leader wrote these bytes, and Kafka never checked them.
            return;
        }
    }
}
