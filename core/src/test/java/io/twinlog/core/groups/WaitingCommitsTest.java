package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Position;
import java.util.Objects;
import org.junit.jupiter.api.Test;

class WaitingCommitsTest {
    private static final Slot SLOT = new Slot("orders", 0);

    private final GroupLedger<String> ledger = new GroupLedger<>();
    private final WaitingCommits waiting = new WaitingCommits();

    @Test
    void ofManyCommitsNoneCountsEarlyAndTheLastIsNeverDropped() {
        for (long offset = 0; offset < 1000; offset++) {
            add(offset);
        }
        for (long safe = 1; safe <= 1000; safe++) {
            long below = safe;
            waiting.release(record -> record.offset() < below, ledger);
            assertThat(counted()).isLessThan(safe);
        }
        assertThat(counted()).isEqualTo(999);
    }

    @Test
    void aDeletedOffsetDoesNotComeBack() {
        add(1);
        waiting.delete("group", SLOT);
        waiting.release(record -> true, ledger);
        assertThat(ledger.offset("group", SLOT)).isNull();
    }

    private void add(long offset) {
        Position position = new Position(offset, 0);
        waiting.add("group", SLOT, new Commit(position, "", 0, -1, Commit.NO_TOPIC_ID), position);
    }

    private long counted() {
        return Objects.requireNonNull(ledger.offset("group", SLOT)).offset();
    }
}
