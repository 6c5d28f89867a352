package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.DeletedTopics.GroupOffset;
import org.junit.jupiter.api.Test;

class LastOffsetsTest {
    private final LastOffsets last = new LastOffsets();

    @Test
    void theTopicsDeletionRemovesNoOffsetButAnEarlierRemovalStands() {
        last.committed(offset("gone", 1), 0, -1);
        last.committed(offset("billing", 5), 1, -1);
        last.removed("gone", 0, 1_000);
        last.removed("billing", 0, 600_000);
        assertThat(last.offsets()).containsExactly(offset("billing", 5));
    }

    @Test
    void onlyTransactionsThatCommittedCount() {
        last.committed(offset("billing", 5), 0, 7);
        last.transactionEnded(7, true);
        last.committed(offset("billing", 6), 2, 7);
        last.transactionEnded(7, false);
        last.committed(offset("billing", 8), 4, 7);
        assertThat(last.offsets()).containsExactly(offset("billing", 5));
    }

    private static GroupOffset offset(String group, long offset) {
        return new GroupOffset(group, 0, 0, offset, "");
    }
}
