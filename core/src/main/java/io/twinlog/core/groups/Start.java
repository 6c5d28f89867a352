package io.twinlog.core.groups;

import io.twinlog.core.link.Position;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * Where a partition ended when a member was told that its group has no offset there. A member with {@code
 * auto.offset.reset=latest} began no earlier. It is stored among the offsets of the {@link GroupMark}'s group.
 *
 * @param generation the last in which the group's members took their positions anew
 */
public record Start(long offset, int generation, UUID topicId) {
    private static final String PREFIX = "start:";

    /** Leaves room for the topic in a key's string, of which each character may take three bytes. */
    private static final int MAX_GROUP_LENGTH = 10_000;

    public record Key(String group, Slot slot) {
        /** Null if that offset of the mark's group is something else. */
        public static @Nullable Key of(Slot stored) {
            if (!stored.topic().startsWith(PREFIX)) {
                return null;
            }
            String[] names = stored.topic().substring(PREFIX.length()).split(":", 2);
            return new Key(names[1], new Slot(names[0], stored.partition()));
        }

        public boolean fits() {
            return group.length() <= MAX_GROUP_LENGTH;
        }

        /** No topic's name has a colon. */
        public Slot stored() {
            return new Slot(PREFIX + slot.topic() + ":" + group, slot.partition());
        }
    }

    public static Start of(Commit commit) {
        return new Start(commit.offset(), Integer.parseInt(commit.metadata()), commit.topicId());
    }

    public Commit toCommit(long wallMillis) {
        return new Commit(new Position(offset, -1), Integer.toString(generation), wallMillis, -1, topicId);
    }

    public Start atMost(long end) {
        return new Start(Math.min(offset, end), generation, topicId);
    }

    /** Whether a member that the failover kept may still have its position from before. */
    public boolean precedes(GroupMark.Failover failover) {
        return generation < failover.generation();
    }
}
