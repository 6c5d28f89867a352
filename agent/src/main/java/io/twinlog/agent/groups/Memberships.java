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
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataValue;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;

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
