package io.twinlog.core.groups;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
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
    void aStartsAgeCountsFromWhenItWasNotedThroughAnyLaterState() {
        long limit = 1000 + GroupMark.Failover.RECENT.toMillis();
        Start later = Start.of(AT_50.become(Start.State.KEPT, limit).heldBy(4).toCommit());
        assertThat(later.isLongBefore(limit)).isFalse();
        assertThat(later.isLongBefore(limit + 1)).isTrue();
    }
}
