package io.twinlog.core.groups;

import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Position;
import io.twinlog.core.store.Json;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has done to a link's groups. It is stored as an offset of a reserved group, after the records
 * that it vouches for and in the same log, so the next coordinator and the other cluster both find it.
 *
 * @param writer true: the groups are settled, and this cluster's own; false: they were replaced by the writer's
 * @param failover the latest failover on either cluster; null if there was none
 */
public record GroupMark(
        boolean writer, int generation, @Nullable Failover failover) {
    /** The mark's place among the offsets of {@link #group}. */
    public static final Slot SLOT = new Slot("mark", 0);

    private static final String GROUP_PREFIX = Internal.PREFIX + ".link.";

    /** @param generation the one that it began */
    public record Failover(int generation, long wallMillis) {}

    public static String group(LinkSpec link) {
        return GROUP_PREFIX + link.id();
    }

    public static boolean isReserved(String group) {
        return group.startsWith(GROUP_PREFIX);
    }

    /** The mark of a promotion. {@code previous} is the old writer's. */
    public static GroupMark settled(Cuts cuts, @Nullable GroupMark previous, long wallMillis) {
        Failover earlier = previous == null ? null : previous.failover();
        return new GroupMark(
                true, cuts.generation(), cuts.lossy() ? new Failover(cuts.generation(), wallMillis) : earlier);
    }

    public static @Nullable GroupMark of(@Nullable Commit commit) {
        return commit == null ? null : Json.read(commit.metadata(), GroupMark.class);
    }

    public Commit toCommit(long wallMillis) {
        return new Commit(new Position(generation, -1), Json.write(this), wallMillis, -1, Commit.NO_TOPIC_ID);
    }

    public boolean writes(int linkGeneration) {
        return writer && generation >= linkGeneration;
    }

    public boolean follows(Link link) {
        return !writer && generation == link.generation();
    }
}
