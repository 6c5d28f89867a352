package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Position;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.Deserializer;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.OffsetAndMetadata;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupRegularExpressionValue;
import org.apache.kafka.coordinator.group.generated.CoordinatorRecordType;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataValue;
import org.apache.kafka.coordinator.group.generated.LegacyOffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.LegacyOffsetCommitValue;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;
import org.apache.kafka.server.common.ApiMessageAndVersion;
import org.jspecify.annotations.Nullable;

/** Reads and makes the records of {@code __consumer_offsets}. All of them are Kafka's own types. */
public final class GroupRecords {
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();
    private static final short OFFSET_VERSION = 4;
    private static final short EXPIRING_OFFSET_VERSION = 1;
    private static final short CLASSIC_GROUP_VERSION = 3;

    private GroupRecords() {}

    /** Null for a type or version that only a newer Kafka knows; Kafka's loader skips those too. */
    public static @Nullable CoordinatorRecord decode(Record record) {
        try {
            return modern(SERDE.deserialize(record.key(), record.value()));
        } catch (Deserializer.UnknownRecordTypeException | Deserializer.UnknownRecordVersionException e) {
            return null;
        }
    }

    private static CoordinatorRecord modern(CoordinatorRecord record) {
        if (!(record.key() instanceof LegacyOffsetCommitKey key)) {
            return record;
        }
        Slot slot = new Slot(key.topic(), key.partition());
        if (record.value() == null) {
            return deletion(key.group(), slot);
        }
        var value = (LegacyOffsetCommitValue) record.value().message();
        return offset(
                key.group(),
                slot,
                new Commit(
                        new Position(value.offset(), -1),
                        value.metadata(),
                        value.commitTimestamp(),
                        -1,
                        Commit.NO_TOPIC_ID));
    }

    /** Every key begins with its type and then its group, so this needs no case for each type. */
    public static String groupOf(CoordinatorRecord record) {
        ByteBuffer key = ByteBuffer.wrap(SERDE.serializeKey(record));
        return new String(key.array(), 2 * Short.BYTES, key.getShort(Short.BYTES), StandardCharsets.UTF_8);
    }

    public static boolean isShare(CoordinatorRecord record) {
        return CoordinatorRecordType.fromId(record.key().apiKey()).name().startsWith("SHARE_");
    }

    public static Slot slot(OffsetCommitKey key) {
        return new Slot(key.topic(), key.partition());
    }

    public static Commit commit(OffsetCommitValue value) {
        return commit(OffsetAndMetadata.fromRecord(-1, value));
    }

    static Commit commit(OffsetAndMetadata stored) {
        return new Commit(
                new Position(stored.committedOffset, stored.leaderEpoch.orElse(-1)),
                stored.metadata,
                stored.commitTimestampMs,
                stored.expireTimestampMs.orElse(-1),
                LinkView.id(stored.topicId));
    }

    public static CoordinatorRecord offset(String group, Slot slot, Commit commit) {
        var value = new OffsetCommitValue()
                .setOffset(commit.offset())
                .setLeaderEpoch(commit.position().leaderEpoch())
                .setMetadata(commit.metadata())
                .setCommitTimestamp(commit.timestampMs())
                .setExpireTimestamp(commit.expiresMs())
                .setTopicId(LinkView.kafkaId(commit.topicId()));
        short version = commit.expiresMs() < 0 ? OFFSET_VERSION : EXPIRING_OFFSET_VERSION;
        return CoordinatorRecord.record(key(group, slot), new ApiMessageAndVersion(value, version));
    }

    public static CoordinatorRecord deletion(String group, Slot slot) {
        return CoordinatorRecord.tombstone(key(group, slot));
    }

    /** A group of no type, which only holds offsets. Any kind of member may join it. */
    public static CoordinatorRecord plainGroup(String group) {
        var value =
                new GroupMetadataValue().setProtocolType("").setProtocol(null).setLeader(null);
        return CoordinatorRecord.record(
                new GroupMetadataKey().setGroup(group), new ApiMessageAndVersion(value, CLASSIC_GROUP_VERSION));
    }

    /** A resolved pattern names a version of the writer's metadata. Here that could keep it from seeing new topics. */
    public static CoordinatorRecord portable(CoordinatorRecord membership) {
        if (membership.value().message() instanceof ConsumerGroupRegularExpressionValue resolved) {
            resolved.setVersion(0);
        }
        return membership;
    }

    private static OffsetCommitKey key(String group, Slot slot) {
        return new OffsetCommitKey().setGroup(group).setTopic(slot.topic()).setPartition(slot.partition());
    }
}
