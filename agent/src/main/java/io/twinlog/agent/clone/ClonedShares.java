package io.twinlog.agent.clone;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.PartitionId;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.kafka.common.protocol.ApiMessage;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupStatePartitionMetadataKey;
import org.apache.kafka.coordinator.group.generated.ShareGroupStatePartitionMetadataValue;
import org.apache.kafka.coordinator.group.generated.ShareGroupStatePartitionMetadataValue.TopicPartitionsInfo;
import org.apache.kafka.coordinator.share.generated.ShareSnapshotKey;
import org.apache.kafka.coordinator.share.generated.ShareSnapshotValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;

/** The records with which a clone's coordinators know where each share group stands. */
final class ClonedShares {
    /** The first that a group has. */
    private static final int GROUP_EPOCH = 1;

    record ShareStart(String group, String topic, PartitionId partition, long offset) {}

    private ClonedShares() {}

    /** Without these, the group's coordinator would have its partitions begin anew. */
    static List<CoordinatorRecord> ofGroup(String group, List<ShareStart> starts) {
        List<TopicPartitionsInfo> topics =
                starts.stream().collect(Collectors.groupingBy(ShareStart::topic)).values().stream()
                        .map(same -> new TopicPartitionsInfo()
                                .setTopicName(same.get(0).topic())
                                .setTopicId(
                                        LinkView.kafkaId(same.get(0).partition().topic()))
                                .setPartitions(same.stream()
                                        .map(start -> start.partition().index())
                                        .toList()))
                        .toList();
        return List.of(
                record(
                        new ShareGroupMetadataKey().setGroupId(group),
                        new ShareGroupMetadataValue().setEpoch(GROUP_EPOCH)),
                record(
                        new ShareGroupStatePartitionMetadataKey().setGroupId(group),
                        new ShareGroupStatePartitionMetadataValue().setInitializedTopics(topics)));
    }

    static CoordinatorRecord state(ShareStart start, long cut, long nowMs) {
        return record(
                new ShareSnapshotKey()
                        .setGroupId(start.group())
                        .setTopicId(LinkView.kafkaId(start.partition().topic()))
                        .setPartition(start.partition().index()),
                new ShareSnapshotValue()
                        .setStateEpoch(GROUP_EPOCH)
                        .setStartOffset(Math.min(start.offset(), cut))
                        .setCreateTimestamp(nowMs)
                        .setWriteTimestamp(nowMs));
    }

    private static CoordinatorRecord record(ApiMessage key, ApiMessage value) {
        return CoordinatorRecord.record(key, new ApiMessageAndVersion(value, (short) 0));
    }
}
