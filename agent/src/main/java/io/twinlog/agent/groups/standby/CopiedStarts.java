package io.twinlog.agent.groups.standby;

import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupLedger;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Position;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.jspecify.annotations.Nullable;

/**
 * Copies the writer's {@link Start}s into the standby's coordinator, ahead of their groups' first commits. A loss of power
 * then cannot leave such a commit without the start that lets a failover undo it.
 */
public final class CopiedStarts {
    /** After the first commit, by when its results are on disk. */
    private static final Duration LINGER = Duration.ofMinutes(1);

    private final int generation;
    private final Map<Note, Long> goneNanos = new HashMap<>();

    CopiedStarts(int generation) {
        this.generation = generation;
    }

    /**
     * @param writers the mark's group; null if it has not changed
     * @param whole whether a start that it lacks is one that the writer has deleted
     */
    void copy(
            Shard shard,
            @Nullable WriterGroup<CoordinatorRecord> writers,
            boolean whole,
            List<CoordinatorRecord> records) {
        long now = System.nanoTime();
        if (writers != null) {
            Map<Note, Commit> own = starts(marks(shard), generation);
            Map<Note, Commit> present = starts(writers.offsets(), generation);
            present.forEach((note, start) -> {
                if (!start.equals(own.get(note))) {
                    shard.notes().put(note, start, records);
                }
            });
            own.keySet().forEach(note -> goneNanos.putIfAbsent(note, now));
            goneNanos.keySet().removeAll(present.keySet());
        }
        goneNanos.entrySet().removeIf(gone -> {
            boolean due = whole && now - gone.getValue() > LINGER.toNanos();
            if (due) {
                shard.notes().delete(gone.getKey(), records);
            }
            return due;
        });
    }

    /**
     * At a failover after a loss of power: gives the ledger the starts that the shadow has lost. None stays above a commit
     * that it stands in for, since that may be a reset.
     */
    public static void recover(Coordinator coordinator, ShadowReader reader, int generation) {
        GroupLedger<CoordinatorRecord> ledger = reader.ledger();
        String marks = coordinator.read(shard -> GroupMark.group(shard.link().spec()));
        Map<Note, Commit> starts = coordinator.read(shard -> starts(marks(shard), generation));
        for (Slot stored : ledger.slots(marks)) {
            Note note = Note.of(stored);
            if (note != null && note.kind() == Note.Kind.START) {
                starts.put(note, ledger.offset(marks, stored));
            }
        }
        starts.keySet().removeIf(note -> ledger.offset(note.group(), note.subject()) != null);
        Map<Note, Commit> copied = coordinator.read(shard -> {
            Map<Note, Commit> found = new HashMap<>();
            starts.keySet().forEach(note -> found.put(note, shard.offset(note.group(), note.subject())));
            return found;
        });
        starts.forEach((note, start) -> {
            Commit lowest = Stream.of(copied.get(note), reader.lowestUnsafe(note.group(), note.subject()))
                    .filter(commit -> commit != null && commit.offset() >= 0 && commit.offset() < start.offset())
                    .min(Comparator.comparingLong(Commit::offset))
                    .orElse(start);
            Position place = new Position(lowest.offset(), -1);
            ledger.commit(
                    marks,
                    note.stored(),
                    new Commit(place, start.metadata(), start.timestampMs(), start.expiresMs(), start.topicId()),
                    Long.MAX_VALUE);
        });
    }

    private static Map<Slot, Commit> marks(Shard shard) {
        return shard.offsets(GroupMark.group(shard.link().spec()));
    }

    /** Those of earlier generations have long been on disk, or are left from this cluster's own turn. */
    private static Map<Note, Commit> starts(Map<Slot, Commit> marks, int generation) {
        Map<Note, Commit> starts = new HashMap<>();
        marks.forEach((stored, value) -> {
            Note note = Note.of(stored);
            if (note != null
                    && note.kind() == Note.Kind.START
                    && Start.of(value).generation() == generation) {
                starts.put(note, value);
            }
        });
        return starts;
    }
}
