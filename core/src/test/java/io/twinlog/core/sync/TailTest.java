package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.call.DeletedTopics.Partial;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TailTest {
    private static final long PRODUCER = 7;

    @Test
    void aCommitIsWholeOnceEveryPartitionHasSeenALaterEpoch() {
        Map<Long, Integer> arrived = Tail.arrived(List.of(read(5, true, Map.of()), read(2, true, Map.of())));

        assertThat(read(5, true, arrived).partial()).containsExactly(new Partial(PRODUCER, 0, 3, 4, 9));
        assertThat(read(2, true, arrived).partial()).isEmpty();
    }

    @Test
    void aPartitionThatHasNothingOfAProducerMayLackAllOfIt() {
        Map<Long, Integer> arrived = Tail.arrived(List.of(read(2, true, Map.of()), read(0, true, Map.of())));

        assertThat(read(2, true, arrived).partial()).containsExactly(new Partial(PRODUCER, 0, 2, 0, 3));
    }

    @Test
    void commitsOfOneEpochCannotBeToldApart() {
        Map<Long, Integer> arrived = Tail.arrived(List.of(read(2, false, Map.of()), read(2, false, Map.of())));

        assertThat(read(2, false, arrived).partial()).containsExactly(new Partial(PRODUCER, 0, 2, 0, 3));
    }

    /** @param bumps as with transaction version 2, where each marker has the next epoch */
    private static Tail read(int commits, boolean bumps, Map<Long, Integer> arrived) {
        Tail.Reader reader = new Tail.Reader(0, arrived);
        for (int n = 0; n < commits; n++) {
            reader.records(PRODUCER, bumps ? n : 0, 2L * n);
            reader.marker(PRODUCER, bumps ? n + 1 : 0, 2L * n + 1, true);
        }
        return reader.tail();
    }
}
