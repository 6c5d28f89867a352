package io.twinlog.agent.point;

import io.twinlog.core.point.PointCalls.Input;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import org.apache.kafka.common.record.internal.Record;
import org.apache.kafka.common.record.internal.RecordBatch;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.GroupCoordinatorRecordSerde;
import org.apache.kafka.coordinator.group.generated.OffsetCommitKey;
import org.apache.kafka.coordinator.group.generated.OffsetCommitValue;

/** Reads the offsets log, or its shadow. */
final class OffsetRecords {
    private static final GroupCoordinatorRecordSerde SERDE = new GroupCoordinatorRecordSerde();

    private OffsetRecords() {}

    /** The offsets that a batch commits in a transaction. */
    static List<Input> inputs(int log, RecordBatch batch) {
        List<Input> inputs = new ArrayList<>();
        forEach(
                batch,
                (key, value) -> inputs.add(new Input(
                        log, batch.producerId(), key.topic(), key.partition(), value.offset(), value.leaderEpoch())));
        return inputs;
    }

    static void forEach(RecordBatch batch, BiConsumer<OffsetCommitKey, OffsetCommitValue> visitor) {
        if (!batch.isTransactional() || batch.isControlBatch()) {
            return;
        }
        for (Record record : batch) {
            CoordinatorRecord entry = SERDE.deserialize(record.key(), record.value());
            if (entry.key() instanceof OffsetCommitKey key
                    && entry.value() != null
                    && entry.value().message() instanceof OffsetCommitValue value) {
                visitor.accept(key, value);
            }
        }
    }
}
