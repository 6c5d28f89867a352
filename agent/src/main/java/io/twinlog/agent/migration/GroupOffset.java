package io.twinlog.agent.migration;

import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;

/** What a group has committed for one partition. */
record GroupOffset(String topic, int partition, long offset, int leaderEpoch, String metadata) {
    static List<GroupOffset> in(OffsetFetchResponseGroup answer) {
        return answer.topics().stream()
                .flatMap(topic -> topic.partitions().stream()
                        .filter(partition -> partition.committedOffset() >= 0)
                        .map(partition -> new GroupOffset(
                                topic.name(),
                                partition.partitionIndex(),
                                partition.committedOffset(),
                                partition.committedLeaderEpoch(),
                                Objects.requireNonNullElse(partition.metadata(), ""))))
                .toList();
    }

    TopicPartition name() {
        return new TopicPartition(topic, partition);
    }

    /** By group, of its offsets for these topics. They are stored, so the formula must not change. */
    static Map<String, Integer> digests(Map<String, List<GroupOffset>> groups, Set<String> topics) {
        return groups.entrySet().stream()
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        group -> group.getValue().stream()
                                .filter(one -> topics.contains(one.topic()))
                                .mapToInt(one -> (one.name() + ":" + one.offset()).hashCode())
                                .sum()));
    }
}
