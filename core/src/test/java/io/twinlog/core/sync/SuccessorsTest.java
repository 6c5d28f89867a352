package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashSet;
import java.util.Random;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class SuccessorsTest {
    @Test
    void aReplicaFindsItsTopicAfterAnyNumberOfRestores() {
        Random random = new Random(1);
        UUID first = new UUID(1, 1);
        UUID topic = first;
        Set<String> notes = new HashSet<>();
        for (int restores = 1; restores <= 20; restores++) {
            UUID kept = Successors.of(topic).get(random.nextInt(4));
            assertThat(Successors.nearest(first, kept::equals, notes)).containsExactly(kept);
            topic = Successors.of(kept).get(random.nextInt(4));
            notes.add(Successors.noteOfRestore(topic));
            assertThat(Successors.nearest(first, topic::equals, notes)).containsExactly(topic);
            assertThat(Successors.nearest(first, topic::equals, Set.of())).hasSize(restores <= 3 ? 1 : 0);
        }
    }
}
