package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.TreeSet;
import org.junit.jupiter.api.Test;

class DeletionQueueTest {
    private final DeletionQueue queue = new DeletionQueue();

    @Test
    void aLaterDeletionOvertakesNoEarlierOne() {
        stored("deleting.1.m");
        stored("deleting.1.m", "deleting.1.z");

        assertThat(stored("deleting.1.a", "deleting.1.m", "deleting.1.z"))
                .containsExactly("deleting.1.m", "deleting.1.z", "deleting.1.a");
    }

    @Test
    void itHoldsOnlyTheDeletionsThatAreStillStored() {
        stored("deleting.1.a", "deleting.1.b");

        assertThat(stored("deleting.1.b", "deleted-early.a")).containsExactly("deleting.1.b");
    }

    private List<String> stored(String... attachments) {
        return queue.update(new TreeSet<>(List.of(attachments)));
    }
}
