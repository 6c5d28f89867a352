package io.twinlog.agent.groups.coordinator;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.apache.kafka.common.message.DeleteGroupsResponseData.DeletableGroupResultCollection;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.message.OffsetDeleteResponseData;
import org.apache.kafka.common.message.TxnOffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;

/** A change to offsets that the gate has let in, and what must go with its write. */
public final class Admission {
    private final List<CoordinatorRecord> extra = new ArrayList<>();
    private final List<BooleanSupplier> conditions = new ArrayList<>();

    public Admission() {}

    public void alsoWrite(CoordinatorRecord record) {
        extra.add(record);
    }

    /** The condition is checked once the write is replicated. */
    public void acknowledgeOnlyIf(BooleanSupplier condition) {
        conditions.add(condition);
    }

    public <T> CoordinatorResult<T, CoordinatorRecord> applyTo(CoordinatorResult<T, CoordinatorRecord> result) {
        if (result.records().isEmpty() || (extra.isEmpty() && conditions.isEmpty())) {
            return result;
        }
        List<CoordinatorRecord> records = new ArrayList<>(result.records());
        records.addAll(extra);
        // Kafka completes this future just before it hands out the response, and sets none itself for these changes.
        CompletableFuture<Void> replicated = new CompletableFuture<>();
        replicated.thenRun(() -> {
            if (!conditionsHold()) {
                refuse(result.response(), Errors.COORDINATOR_NOT_AVAILABLE.code());
            }
        });
        return new CoordinatorResult<>(
                records, result.response(), replicated, result.replayRecords(), result.isAtomic());
    }

    private boolean conditionsHold() {
        try {
            return conditions.stream().allMatch(BooleanSupplier::getAsBoolean);
        } catch (RuntimeException e) {
            return false;
        }
    }

    private static void refuse(Object response, short error) {
        if (response instanceof OffsetCommitResponseData commit) {
            commit.topics().forEach(topic -> topic.partitions().forEach(each -> each.setErrorCode(error)));
        } else if (response instanceof TxnOffsetCommitResponseData commit) {
            commit.topics().forEach(topic -> topic.partitions().forEach(each -> each.setErrorCode(error)));
        } else if (response instanceof OffsetDeleteResponseData deletion) {
            deletion.setErrorCode(error).topics().clear();
        } else {
            ((DeletableGroupResultCollection) response).forEach(each -> each.setErrorCode(error));
        }
    }
}
