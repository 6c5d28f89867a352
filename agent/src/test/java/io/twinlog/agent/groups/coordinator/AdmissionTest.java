package io.twinlog.agent.groups.coordinator;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.groups.Slot;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.kafka.common.message.OffsetCommitResponseData;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.OffsetCommitResponse;
import org.apache.kafka.coordinator.common.runtime.CoordinatorResult;
import org.junit.jupiter.api.Test;

class AdmissionTest {
    private final AtomicBoolean lease = new AtomicBoolean(true);

    /** The errors that the client gets for a commit, if this happens between its write and its replication. */
    private Set<Errors> answerAfter(Runnable meanwhile) {
        Admission admission = new Admission();
        admission.acknowledgeOnlyIf(lease::get);
        var topic = new OffsetCommitResponseData.OffsetCommitResponseTopic()
                .setPartitions(List.of(new OffsetCommitResponseData.OffsetCommitResponsePartition()));
        var result = admission.applyTo(new CoordinatorResult<>(
                List.of(GroupRecords.deletion("g", new Slot("orders", 0))),
                new OffsetCommitResponseData().setTopics(List.of(topic))));
        meanwhile.run();
        result.appendFuture().complete(null);
        return new OffsetCommitResponse(result.response()).errorCounts().keySet();
    }

    @Test
    void aCommitIsAcknowledgedWhileTheLeaseHolds() {
        assertThat(answerAfter(() -> {})).containsExactly(Errors.NONE);
    }

    @Test
    void aCommitIsNotAcknowledgedIfTheLeaseEndsBeforeItIsReplicated() {
        assertThat(answerAfter(() -> lease.set(false))).containsExactly(Errors.COORDINATOR_NOT_AVAILABLE);
    }
}
