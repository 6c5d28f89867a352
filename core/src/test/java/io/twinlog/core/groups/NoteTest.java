package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Positions;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class NoteTest {
    private static final Start AT_50 = new Start(50, 3, Start.State.KEPT, -7, new UUID(1, 1), 1000);

    @Test
    void aNoteSurvivesAnyName() {
        for (Note note : List.of(
                Note.start("start:a:b", new Slot("orders", 3)),
                Note.on(Note.Kind.RETURNED, ":"),
                Note.dismissed("g", "a:b"))) {
            assertThat(Note.of(note.stored())).isEqualTo(note);
        }
        assertThat(Note.of(GroupMark.SLOT)).isNull();
        assertThat(Start.of(AT_50.toCommit())).isEqualTo(AT_50);
    }

    @Test
    void aMemberMayHaveMissedEveryFailoverOfARun() {
        GroupMark mark = null;
        for (int generation = 1; generation <= 4; generation++) {
            mark = GroupMark.settled(
                    new Cuts(generation, Ending.LOSSY_FAILOVER, Positions.NONE, Set.of()),
                    mark,
                    null,
                    generation * 1000L);
            assertThat(mark.failover())
                    .extracting(GroupMark.Failover::firstMissed)
                    .isEqualTo(1);
        }
    }

    @Test
    void aStartsAgeCountsFromWhenItWasNotedThroughAnyLaterState() {
        long limit = 1000 + GroupMark.Failover.RECENT.toMillis();
        Start later = Start.of(AT_50.become(Start.State.KEPT, limit).heldBy(4).toCommit());
        assertThat(later.isLongBefore(limit)).isFalse();
        assertThat(later.isLongBefore(limit + 1)).isTrue();
    }
}
