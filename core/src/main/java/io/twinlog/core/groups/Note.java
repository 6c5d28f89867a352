package io.twinlog.core.groups;

import java.nio.charset.StandardCharsets;
import java.util.Locale;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Names something that a coordinator must remember of a group. It is stored among the offsets of the {@link GroupMark}'s
 * group, so it outlasts the coordinator and crosses at a flip.
 *
 * @param subject has no colon, as no topic's name does
 */
public record Note(Kind kind, String group, Slot subject) {
    /** Leaves room for the rest in a key's string, of which each character may take three bytes. */
    private static final int MAX_GROUP_LENGTH = 10_000;

    public enum Kind {
        /** The group's {@link Start} in a partition. */
        START,
        /** One of its members has come over from the old writer. */
        RETURNED,
        /** That member has yet to take its position from this cluster. */
        DISMISSED,
        /** A flip carried that holder of starts over, and it has yet to show that it still has its positions. */
        AWAITED,
        /** It is the other cluster's own group, and nobody has committed in it here. */
        GUEST,
        /** A failover may have kept results of its transactions, and lost their offsets. */
        BEHIND,
        /** A failover after a loss of power may have kept this offset, and lost its results. */
        UNPROVEN,
        /** Of no group: that failover may have lost all the records of some. */
        LOST_TAIL,
        /** Of no group: the old writer has rejoined since the failover that began the generation in its offset. */
        REJOINED,
        /** This share group's offsets in a topic were deleted since the failover, so it has no lost start there. */
        CLEARED,
        /** Someone began to delete this share group, and has yet to be told that it is gone. */
        DELETING,
        /** The writer deleted offsets of this share group, of which this cluster has state from when it last wrote. */
        OUTLIVED,
        /** The runs of a share group's {@link ShareState} in a partition. */
        DELIVERED,
        /** A consumer that is no member was refused a commit in this partition, and none has been stored since. */
        REFUSED,
        /** The consumer whose name has the hash in its offset has taken its position there since the failover. */
        RESUMED,
        /** In the generation in its offset, all members of this classic group send their heartbeats often. */
        QUICK,
        /** That member of a share group was running at a lossless flip, and has yet to join here. */
        EXPECTED,
        /** The start that was noted at the time in its offset stands in for an earlier one, which nobody knows. */
        PREDATES,
        /** Of no group: they have answered that other link's failovers, up to the generation in its offset. */
        NEIGHBOUR;

        private final String prefix = name().toLowerCase(Locale.ROOT) + ":";
    }

    public static Note start(String group, Slot slot) {
        return new Note(Kind.START, group, slot);
    }

    /** For the kinds that are about a whole group. */
    public static Note on(Kind kind, String group) {
        return new Note(kind, group, new Slot("", 0));
    }

    public static Note neighbour(UUID link) {
        return new Note(Kind.NEIGHBOUR, "", new Slot(link.toString(), 0));
    }

    public static Note dismissed(String group, String memberId) {
        UUID digest = UUID.nameUUIDFromBytes(memberId.getBytes(StandardCharsets.UTF_8));
        return new Note(Kind.DISMISSED, group, new Slot(digest.toString(), 0));
    }

    public static Note expected(String group, String memberId) {
        return dismissed(group, memberId).as(Kind.EXPECTED);
    }

    /** @param holder as in a {@link Start} */
    public static Note awaited(String group, int holder) {
        return new Note(Kind.AWAITED, group, new Slot(Integer.toString(holder), 0));
    }

    /** @param failover the generation that the last one began */
    public static Note cleared(String group, String topic, int failover) {
        return new Note(Kind.CLEARED, group, new Slot(topic, failover));
    }

    /** Null if that offset of the mark's group is something else. */
    public static @Nullable Note of(Slot stored) {
        for (Kind kind : Kind.values()) {
            if (stored.topic().startsWith(kind.prefix)) {
                String[] names = stored.topic().substring(kind.prefix.length()).split(":", 2);
                return new Note(kind, names[1], new Slot(names[0], stored.partition()));
            }
        }
        return null;
    }

    /** Another note about the same. */
    public Note as(Kind other) {
        return new Note(other, group, subject);
    }

    public boolean fits() {
        return group.length() <= MAX_GROUP_LENGTH;
    }

    public Slot stored() {
        return new Slot(kind.prefix + subject.topic() + ":" + group, subject.partition());
    }
}
