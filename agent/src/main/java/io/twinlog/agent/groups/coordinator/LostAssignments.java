package io.twinlog.agent.groups.coordinator;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatRequestData;
import org.apache.kafka.common.message.ConsumerGroupHeartbeatResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatRequestData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData;
import org.apache.kafka.common.message.StreamsGroupHeartbeatResponseData.TaskIds;
import org.apache.kafka.common.requests.ConsumerGroupHeartbeatResponse;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroup;
import org.apache.kafka.coordinator.group.modern.consumer.ConsumerGroupMember;
import org.apache.kafka.coordinator.group.streams.StreamsGroup;
import org.apache.kafka.coordinator.group.streams.StreamsGroupMember;
import org.jspecify.annotations.Nullable;

/**
 * Lets a member recover an answer that a link held too long, withdrew, or lost at a flip. Kafka names an assignment as it
 * changes, and does not expect that answer to go missing unless the member says so.
 */
public final class LostAssignments {
    private LostAssignments() {}

    /**
     * After a timeout librdkafka repeats a heartbeat without its partitions, and Kafka would fence it for the epoch that it
     * missed. A member gets that epoch only once it has given up all that it must.
     */
    public static void admit(Shard shard, ConsumerGroupHeartbeatRequestData heartbeat) {
        ConsumerGroupMember member = member(shard, heartbeat);
        if (member != null
                && heartbeat.topicPartitions() == null
                && heartbeat.memberEpoch() > 0
                && heartbeat.memberEpoch() == member.previousMemberEpoch()
                && heartbeat.memberEpoch() < member.memberEpoch()) {
            heartbeat.setMemberEpoch(member.memberEpoch());
        }
    }

    /** Nothing tells such a repeat from a first try, so each answer names the partitions. */
    public static void repeat(
            Shard shard, ConsumerGroupHeartbeatRequestData heartbeat, ConsumerGroupHeartbeatResponseData answer) {
        ConsumerGroupMember member = member(shard, heartbeat);
        if (member != null && answer.assignment() == null && answer.memberEpoch() > 0) {
            answer.setAssignment(ConsumerGroupHeartbeatResponse.createAssignment(member.assignedPartitions()));
        }
    }

    private static @Nullable ConsumerGroupMember member(Shard shard, ConsumerGroupHeartbeatRequestData heartbeat) {
        return shard.group(heartbeat.groupId()) instanceof ConsumerGroup group
                ? group.members().get(heartbeat.memberId())
                : null;
    }

    /** After any failure a Streams member reports what it holds, which Kafka up to 4.4.0 does not answer. */
    public static void repeat(
            Shard shard, StreamsGroupHeartbeatRequestData heartbeat, StreamsGroupHeartbeatResponseData answer) {
        if (heartbeat.activeTasks() == null || answer.activeTasks() != null || answer.memberEpoch() <= 0) {
            return;
        }
        StreamsGroupMember member = shard.group(heartbeat.groupId()) instanceof StreamsGroup group
                ? group.members().get(heartbeat.memberId())
                : null;
        // The heartbeat's records are not yet applied, but Kafka has named the tasks itself if those change them.
        if (member != null) {
            var tasks = member.assignedTasks();
            answer.setActiveTasks(listed(tasks.activeTasksWithEpochs(), Map::keySet))
                    .setStandbyTasks(listed(tasks.standbyTasks(), partitions -> partitions))
                    .setWarmupTasks(listed(tasks.warmupTasks(), partitions -> partitions));
        }
    }

    private static <T> List<TaskIds> listed(Map<String, T> bySubtopology, Function<T, Collection<Integer>> partitions) {
        return bySubtopology.keySet().stream()
                .map(id -> new TaskIds()
                        .setSubtopologyId(id)
                        .setPartitions(List.copyOf(partitions.apply(bySubtopology.get(id)))))
                .toList();
    }
}
