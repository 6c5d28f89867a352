package io.twinlog.agent.groups.coordinator;

import io.twinlog.core.groups.Commit;
import io.twinlog.core.groups.GroupAccess;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Note;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.groups.Start;
import io.twinlog.core.groups.WriterGroup;
import io.twinlog.core.link.Arming;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Predicate;
import org.apache.kafka.coordinator.common.runtime.CoordinatorRecord;
import org.apache.kafka.coordinator.group.Group;
import org.jspecify.annotations.Nullable;

/** One link's {@link Note}s in one coordinator. Valid only inside one of its operations. */
public final class Notes {
    /** How long after a failover its members may still come back. */
    public static final long WINDOW_MS = GroupMark.Failover.RECENT.toMillis();

    private static final Note REJOIN = Note.on(Note.Kind.REJOINED, "");

    /** What consumers have made of their records may be lost, and dismissed groups count their generations anew. */
    private static final Set<Note.Kind> VOID_AFTER_A_LOSS =
            Set.of(Note.Kind.DELIVERED, Note.Kind.RESUMED, Note.Kind.QUICK);

    /** In place of a time, in the note of a neighbour that has had no failover since. */
    private static final long MET = 0;

    private final Shard shard;
    private final String holder;

    Notes(Shard shard) {
        this.shard = shard;
        holder = GroupMark.group(shard.link().spec());
    }

    public @Nullable Commit get(Note note) {
        return shard.offset(holder, note.stored());
    }

    /** Null also if it was noted for an earlier topic of that name. It is owed if its holder went while it was awaited. */
    public @Nullable Start start(String group, Slot slot) {
        Commit stored = get(Note.start(group, slot));
        if (stored == null || shard.partition(slot, stored.topicId()) == null) {
            return null;
        }
        Start start = Start.of(stored);
        Commit awaited = start.state() == Start.State.OWED ? null : get(Note.awaited(group, start.holder()));
        return awaited == null || Memberships.hasHolder(shard.group(group), start.holder())
                ? start
                : start.become(Start.State.OWED, awaited.timestampMs());
    }

    /** Marks the chosen starts of a group as owed. */
    public void owe(String group, Predicate<Start> chosen, List<CoordinatorRecord> records) {
        for (Note note : all()) {
            Start start =
                    note.kind() == Note.Kind.START && note.group().equals(group) ? start(group, note.subject()) : null;
            if (start != null && chosen.test(start)) {
                put(
                        note,
                        start.become(Start.State.OWED, System.currentTimeMillis())
                                .toCommit(),
                        records);
            }
        }
    }

    /** The neighbour's latest failover that the groups have answered. */
    GroupMark.@Nullable Failover answered(Link neighbour) {
        Commit noted = get(Note.neighbour(neighbour.spec().id()));
        return noted == null || noted.timestampMs() == MET
                ? null
                : new GroupMark.Failover((int) noted.offset(), noted.timestampMs());
    }

    public boolean hasAnswered(Link neighbour, int generation) {
        Commit noted = get(Note.neighbour(neighbour.spec().id()));
        return noted != null && noted.offset() >= generation;
    }

    /** Unless the neighbour is known, passes over its failovers so far. */
    public void meet(Link neighbour, List<CoordinatorRecord> records) {
        if (get(Note.neighbour(neighbour.spec().id())) == null) {
            passOver(neighbour, records);
        }
    }

    /** None of the neighbour's failovers so far concerns the groups. */
    public void passOver(Link neighbour, List<CoordinatorRecord> records) {
        put(
                Note.neighbour(neighbour.spec().id()),
                new Commit(new Position(neighbour.generation(), -1), "", MET, -1, Commit.NO_TOPIC_ID),
                records);
    }

    /** For running groups whose members a neighbour's failover dismisses. They are owed their starts in every link. */
    public void dismiss(Set<String> groups, Link failed, List<CoordinatorRecord> records) {
        long now = System.currentTimeMillis();
        for (String group : groups) {
            for (Slot slot : shard.holders(group).keySet()) {
                PartitionId partition = shard.reaches(slot) ? shard.partition(slot, Commit.NO_TOPIC_ID) : null;
                if (partition != null && shard.offset(group, slot) == null && start(group, slot) == null) {
                    put(
                            Note.start(group, slot),
                            Start.anywhere(partition.topic(), now).toCommit(),
                            records);
                }
            }
        }
        for (Note note : all()) {
            boolean dismissed = groups.contains(note.group());
            Start start = dismissed && note.kind() == Note.Kind.START ? start(note.group(), note.subject()) : null;
            if (start != null) {
                Start earliest = earliest(start, get(note.as(Note.Kind.PREDATES)));
                put(note, earliest.become(Start.State.OWED, now).toCommit(), records);
            } else if (VOID_AFTER_A_LOSS.contains(note.kind())
                    && (dismissed
                            || (note.kind() == Note.Kind.RESUMED
                                    && failed.spec().coversTopic(note.subject().topic())))) {
                delete(note, records);
            }
        }
    }

    /** Whether one of the group's members has lately come over from the old writer. */
    public boolean isReturning(String group) {
        return isYoungerThan(Note.on(Note.Kind.RETURNED, group), WINDOW_MS);
    }

    public boolean isYoungerThan(Note note, long millis) {
        Commit stored = get(note);
        return stored != null && System.currentTimeMillis() - stored.timestampMs() < millis;
    }

    public void put(Note note, Commit value, List<CoordinatorRecord> records) {
        if (note.fits()) {
            records.add(GroupRecords.offset(holder, note.stored(), value));
        }
    }

    /** For a note that says only when it was made. */
    public void put(Note note, List<CoordinatorRecord> records) {
        put(note, 0, records);
    }

    /** For one that also has a number. */
    public void put(Note note, long number, List<CoordinatorRecord> records) {
        put(
                note,
                new Commit(new Position(number, -1), "", System.currentTimeMillis(), -1, Commit.NO_TOPIC_ID),
                records);
    }

    public void delete(Note note, List<CoordinatorRecord> records) {
        if (get(note) != null) {
            records.add(GroupRecords.deletion(holder, note.stored()));
        }
    }

    /** Whether the old writer has lowered its offsets to this generation's cuts. It then stays so if the link is disarmed. */
    boolean hasRejoined() {
        return shard.link().state().arming() == Arming.ARMED || isRejoinNoted();
    }

    public void noteRejoin(List<CoordinatorRecord> records) {
        if (shard.takesNotes() && hasRejoined() && !isRejoinNoted()) {
            put(REJOIN, shard.link().generation(), records);
        }
    }

    private boolean isRejoinNoted() {
        Commit noted = get(REJOIN);
        return noted != null && noted.offset() == shard.link().generation();
    }

    public List<Note> all() {
        return shard.slots(holder).stream()
                .map(Note::of)
                .filter(Objects::nonNull)
                .toList();
    }

    /** At a promotion, puts the old writer's in place of this cluster's own. */
    public void replace(
            Cuts cuts,
            @Nullable WriterGroup<CoordinatorRecord> writers,
            Map<String, WriterGroup.Cut<CoordinatorRecord>> groups,
            List<CoordinatorRecord> records) {
        Map<Note, Commit> notes = new HashMap<>();
        Map<Slot, Commit> crossed = writers == null ? Map.of() : writers.offsets();
        crossed.forEach((stored, value) -> {
            Note note = Note.of(stored);
            if (note != null && note.kind() != Note.Kind.GUEST && note.kind() != Note.Kind.OUTLIVED) {
                notes.put(note, value);
            }
        });
        if (cuts.lossy()) {
            notes.keySet().removeIf(note -> VOID_AFTER_A_LOSS.contains(note.kind()));
            groups.forEach((name, group) -> addMissingStarts(cuts, name, group.kept(), notes));
            notes.replaceAll((note, value) -> note.kind() == Note.Kind.START
                    ? failedOver(
                                    cuts,
                                    note,
                                    earliest(
                                            Start.of(value),
                                            crossed.get(
                                                    note.as(Note.Kind.PREDATES).stored())),
                                    groups.get(note.group()))
                            .toCommit()
                    : value);
        }
        all().stream().filter(note -> note.kind() != Note.Kind.OUTLIVED).forEach(note -> delete(note, records));
        Shard.localGroups(crossed.keySet()).forEach(group -> put(Note.on(Note.Kind.GUEST, group), records));
        notes.forEach((note, value) -> put(note, value, records));
    }

    /** An earlier release noted none, and neither does this one while a leader is silent. */
    private void addMissingStarts(
            Cuts cuts, String name, WriterGroup<CoordinatorRecord> group, Map<Note, Commit> notes) {
        for (Slot slot : shard.members(group).assigned()) {
            PartitionId partition = shard.partition(slot, Commit.NO_TOPIC_ID);
            if (partition != null && shard.reaches(slot) && !group.offsets().containsKey(slot)) {
                long now = System.currentTimeMillis();
                // A neighbour's leaders have no sample from before this link's loss.
                Start start = shard.covers(slot)
                        ? Start.unknown(cuts.generation(), partition.topic(), now)
                        : Start.anywhere(partition.topic(), now);
                notes.putIfAbsent(Note.start(name, slot), start.toCommit());
            }
        }
    }

    /** A member that ran before its start was noted may have been anywhere in the log by then. */
    private static Start earliest(Start start, @Nullable Commit predates) {
        return predates != null && predates.offset() == start.notedMs() ? start.at(0) : start;
    }

    private Start failedOver(Cuts cuts, Note note, Start start, WriterGroup.@Nullable Cut<CoordinatorRecord> group) {
        long now = System.currentTimeMillis();
        boolean running = group != null && Memberships.hasMembers(group.kept().membership());
        boolean kept = group != null && running && group.keepsMembers();
        boolean held = running
                && shard.covers(note.subject())
                && start.offset() != Start.UNKNOWN
                && start.state() != Start.State.OWED
                && (start.state() == Start.State.HELD || now - start.sinceMs() > WINDOW_MS);
        return (held ? start.heldIn(cuts.generation() - 1) : start)
                .become(kept ? Start.State.KEPT : Start.State.OWED, now);
    }

    /** @param retentionMs how long a dismissed member's place is kept, as its offset would be */
    public List<Note> outdated(long retentionMs) {
        return shard.access() == GroupAccess.OPEN
                ? all().stream().filter(note -> !isNeeded(note, retentionMs)).toList()
                : List.of();
    }

    private boolean isNeeded(Note note, long retentionMs) {
        Group group = shard.group(note.group());
        return switch (note.kind()) {
            case START -> isNeededStart(note, group, retentionMs);
            case REJOINED -> isRejoinNoted();
            case AWAITED, LOST_TAIL, CLEARED, REFUSED, RESUMED -> isYoungerThan(note, retentionMs);
            case RETURNED, DELETING, EXPECTED -> isYoungerThan(note, WINDOW_MS);
            case DISMISSED -> isYoungerThan(note, Memberships.pollLimitMs(group));
            case BEHIND -> group != null || get(Note.on(Note.Kind.LOST_TAIL, "")) != null;
            case UNPROVEN, DELIVERED -> holdsOffset(note);
            case QUICK -> group != null && !group.isEmpty();
            case PREDATES -> start(note.group(), note.subject()) != null;
            case GUEST, OUTLIVED -> group != null;
            case NEIGHBOUR ->
                shard.neighbours().stream()
                        .anyMatch(other ->
                                note.equals(Note.neighbour(other.link().spec().id())));
        };
    }

    private boolean isNeededStart(Note note, @Nullable Group group, long retentionMs) {
        Start start = start(note.group(), note.subject());
        if (start == null || shard.offset(note.group(), note.subject()) != null) {
            return false;
        }
        return (group != null && !group.isEmpty())
                || switch (start.state()) {
                    case HELD -> false;
                    case KEPT, RESUMED -> isYoungerThan(note, WINDOW_MS);
                    case OWED -> System.currentTimeMillis() - start.sinceMs() < retentionMs;
                };
    }

    /** Whether the note stands, and so does the offset that it is about. */
    public boolean holdsOffset(Note note) {
        return get(note) != null && shard.offset(note.group(), note.subject()) != null;
    }
}
