package io.twinlog.core.groups;

import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Position;
import java.util.UUID;

/**
 * How a share group's start offsets are kept as the offsets of a reserved group, in its own coordinator. They then
 * cross, and are cut, like any others. Each one's metadata is the generation that noted it.
 */
public final class ShareOffsets {
    private static final String PREFIX = Internal.PREFIX + ".share.";

    private ShareOffsets() {}

    public static String holder(String shareGroup) {
        return PREFIX + shareGroup;
    }

    public static boolean isHolder(String group) {
        return group.startsWith(PREFIX);
    }

    /** The name that users know a group by. */
    public static String owner(String group) {
        return isHolder(group) ? group.substring(PREFIX.length()) : group;
    }

    public static Commit noted(long startOffset, UUID topicId, int generation, long wallMillis) {
        return new Commit(new Position(startOffset, -1), Integer.toString(generation), wallMillis, -1, topicId);
    }

    /** False for one that came with a flip, and that Kafka's share coordinator has yet to be given. */
    public static boolean isInForce(Commit commit, int generation) {
        return commit.metadata().equals(Integer.toString(generation));
    }
}
