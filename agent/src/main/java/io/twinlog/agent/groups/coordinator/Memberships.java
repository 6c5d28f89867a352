package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.WriterGroup;
import java.nio.ByteBuffer;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.clients.consumer.internals.ConsumerProtocol;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.common.protocol.types.SchemaException;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.coordinator.group.classic.ClassicGroup;
import org.apache.kafka.coordinator.group.classic.ClassicGroupState;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupCurrentMemberAssignmentValue;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMemberMetadataValue;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.share.ShareGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.image.TopicsImage;
import org.jspecify.annotations.Nullable;

/** Reads what a failover must know of a group's members, whichever protocol they speak. */
public final class Memberships {
    private record Member(String id, String clientId, int rebalanceTimeoutMs) {}

    private Memberships() {}

    public static WriterGroup.Members read(List<CoordinatorRecord> membership, TopicsImage topics) {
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

    /** The ID of the member that has each partition. */
    public static Map<Slot, String> holders(@Nullable Group group, TopicsImage topics) {
        Map<Slot, String> holders = new HashMap<>();
        if (group instanceof ClassicGroup classic && classic.usesConsumerGroupProtocol()) {
            for (var member : classic.allMembers()) {
                Set<Slot> assigned = new HashSet<>();
                addClassic(member.assignment(), assigned);
                assigned.forEach(slot -> holders.put(slot, member.memberId()));
            }
        } else if (group instanceof ConsumerGroup modern) {
            modern.members()
                    .forEach((id, member) -> member.assignedPartitions().forEach((topicId, partitions) -> {
                        TopicImage topic = topics.getTopic(topicId);
                        if (topic != null) {
                            partitions.keySet().forEach(index -> holders.put(new Slot(topic.name(), index), id));
                        }
                    }));
        }
        return holders;
    }

    public static boolean isStable(@Nullable Group group) {
        return group instanceof ClassicGroup classic && classic.isInState(ClassicGroupState.STABLE);
    }

    public static boolean isClassic(@Nullable Group group, String memberId) {
        if (group instanceof ConsumerGroup modern) {
            var member = modern.members().get(memberId);
            return member != null && member.useClassicProtocol();
        }
        return group instanceof ClassicGroup;
    }

    static boolean hasMembers(List<CoordinatorRecord> membership) {
        return membership.stream()
                .map(record -> record.value().message())
                .anyMatch(value -> value instanceof ConsumerGroupMemberMetadataValue
                        || value instanceof StreamsGroupMemberMetadataValue
                        || (value instanceof GroupMetadataValue classic
                                && !classic.members().isEmpty()));
    }

    public static boolean knows(@Nullable Group group, String memberId) {
        if (group instanceof ShareGroup share) {
            return share.hasMember(memberId);
        }
        if (group instanceof ClassicGroup classic) {
            return classic.hasMember(memberId) || classic.isPendingMember(memberId);
        }
        return group instanceof ConsumerGroup modern
                ? modern.hasMember(memberId)
                : group instanceof StreamsGroup streams && streams.hasMember(memberId);
    }

    public static List<String> ids(@Nullable Group group) {
        return members(group).map(Member::id).toList();
    }

    /** The members that have that client ID. */
    public static List<String> idsOf(@Nullable Group group, String clientId) {
        return members(group)
                .filter(member -> clientId.equals(member.clientId()))
                .map(Member::id)
                .toList();
    }

    /** The members' sessions, by client ID. Only a classic member has one of its own. */
    public static Map<String, List<Integer>> sessionsMs(@Nullable Group group, int modernMs) {
        return members(group)
                .collect(Collectors.groupingBy(
                        Member::clientId,
                        Collectors.mapping(
                                member -> group instanceof ClassicGroup classic
                                        ? classic.member(member.id()).sessionTimeoutMs()
                                        : modernMs,
                                Collectors.toList())));
    }

    /** Whether a member's ID has that hash. */
    public static boolean hasHolder(@Nullable Group group, int holder) {
        return members(group).anyMatch(member -> member.id().hashCode() == holder);
    }

    /** How long a member's application may go without polling. */
    static long pollLimitMs(@Nullable Group group) {
        return members(group).mapToLong(Member::rebalanceTimeoutMs).reduce(Notes.WINDOW_MS, Math::max);
    }

    /** Only the classic protocol's clients time their own sessions. */
    public static boolean mayHaveTimedOut(@Nullable Group group, long silenceMs) {
        return group instanceof ClassicGroup classic
                && classic.allMembers().stream().anyMatch(member -> member.sessionTimeoutMs() <= silenceMs);
    }

    /** Rises with each new assignment. */
    public static int epoch(@Nullable Group group) {
        if (group instanceof ClassicGroup classic) {
            return classic.generationId();
        }
        return group instanceof ConsumerGroup modern
                ? modern.groupEpoch()
                : group instanceof StreamsGroup streams ? streams.groupEpoch() : -1;
    }

    private static Stream<Member> members(@Nullable Group group) {
        if (group instanceof ClassicGroup classic) {
            return classic.allMembers().stream()
                    .map(one -> new Member(one.memberId(), one.clientId(), one.rebalanceTimeoutMs()));
        }
        if (group instanceof ConsumerGroup modern) {
            return modern.members().values().stream()
                    .map(one -> new Member(one.memberId(), one.clientId(), one.rebalanceTimeoutMs()));
        }
        return group instanceof StreamsGroup streams
                ? streams.members().values().stream()
                        .map(one -> new Member(one.memberId(), one.clientId(), one.rebalanceTimeoutMs()))
                : Stream.empty();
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
