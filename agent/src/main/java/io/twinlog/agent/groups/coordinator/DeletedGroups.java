package io.twinlog.agent.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.generated.ConsumerGroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.GroupMetadataKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.StreamsGroupMetadataKey;

/** Tells the offsets that went with their group from those that went with their topic. Only the first have the group's tombstone behind them. */
final class DeletedGroups {
    private DeletedGroups() {}

    /** A batch holds several operations. One that changes a group's protocol has such a tombstone too, and then goes on. */
    static List<OffsetCommitKey> offsetsIn(RecordBatch batch) {
        List<OffsetCommitKey> found = new ArrayList<>();
        List<CoordinatorRecord> tombstones = new ArrayList<>();
        String group = null;
        for (Record record : batch) {
            CoordinatorRecord decoded = record.hasValue() && tombstones.isEmpty() ? null : GroupRecords.decode(record);
            if (decoded == null) {
                continue;
            }
            if (!GroupRecords.groupOf(decoded).equals(group)) {
                found.addAll(ifGroupEnds(tombstones));
                tombstones.clear();
                group = GroupRecords.groupOf(decoded);
            }
            if (record.hasValue()) {
                tombstones.clear();
            } else {
                tombstones.add(decoded);
            }
        }
        found.addAll(ifGroupEnds(tombstones));
        return found;
    }

    private static List<OffsetCommitKey> ifGroupEnds(List<CoordinatorRecord> tombstones) {
        boolean ends = tombstones.stream()
                .map(CoordinatorRecord::key)
                .anyMatch(key -> key instanceof GroupMetadataKey
                        || key instanceof ConsumerGroupMetadataKey
                        || key instanceof StreamsGroupMetadataKey);
        return tombstones.stream()
                .map(CoordinatorRecord::key)
                .filter(key -> ends && key instanceof OffsetCommitKey)
                .map(OffsetCommitKey.class::cast)
                .toList();
    }
}
