package io.twinlog.core.groups;

import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Internal;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkSpec;
import io.twinlog.core.link.Position;
import io.twinlog.core.store.Json;
import io.twinlog.core.store.Malformed;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What one coordinator has done to a link's groups. It is stored as an offset of a reserved group, after the records
 * that it vouches for and in the same log, so the next coordinator and the other cluster both find it.
 *
 * @param writer true: the groups are settled, and this cluster's own; false: they were replaced by the writer's
 * @param failover the latest failover on either cluster; null if there was none
 * @param patterns on a standby, a digest of the links' patterns under which it last made a whole copy
 */
public record GroupMark(
        boolean writer,
        int generation,
        @Nullable Failover failover,
        @Nullable String patterns) {
    /** The mark's place among the offsets of {@link #group}. */
    public static final Slot SLOT = new Slot("mark", 0);

    private static final String GROUP_PREFIX = Internal.PREFIX + ".link.";

    private static final int VERSION = 1;

    /** No topic has this ID. An offset without one is deleted with any topic of its name. */
    private static final UUID NOT_A_TOPIC = new UUID(0, 1);

    /** @param version 0 in a mark of release 0.1.0 */
    record Versioned(int version) {}

    /**
     * @param generation the one that it began
     * @param closeAfter the one that the first of a run of failovers began, each while the last was still recent
     */
    public record Failover(
            int generation, long wallMillis, @Nullable Integer closeAfter) {
        /** Kafka's default {@code max.poll.interval.ms}: a consumer that is busy comes back within it. */
        public static final Duration RECENT = Duration.ofMinutes(5);

        public Failover(int generation, long wallMillis) {
            this(generation, wallMillis, null);
        }

        /** The first generation that a member may have missed, if it returns now and nothing is known of it. */
        public int firstMissed() {
            return closeAfter == null ? generation : closeAfter;
        }

        public boolean isRecent(long nowMillis) {
            return nowMillis - wallMillis < RECENT.toMillis();
        }
    }

    public GroupMark(boolean writer, int generation, @Nullable Failover failover) {
        this(writer, generation, failover, null);
    }

    /** Of all the links, since one's patterns decide which groups are left to the next. */
    public static String patternsOf(List<LinkSpec> links) {
        String text = links.stream()
                .map(link -> Json.write(link.groups()) + Json.write(link.topics()))
                .collect(Collectors.joining());
        return UUID.nameUUIDFromBytes(text.getBytes(StandardCharsets.UTF_8)).toString();
    }

    public static String group(LinkSpec link) {
        return GROUP_PREFIX + link.id();
    }

    public static boolean isReserved(String group) {
        return group.startsWith(GROUP_PREFIX);
    }

    /**
     * The mark of a promotion.
     *
     * @param previous the other cluster's
     * @param own this cluster's, which knows more if it takes the link back
     */
    public static GroupMark settled(Cuts cuts, @Nullable GroupMark previous, @Nullable GroupMark own, long wallMillis) {
        Failover earlier = Stream.of(previous, own)
                .filter(Objects::nonNull)
                .map(GroupMark::failover)
                .filter(Objects::nonNull)
                .max(Comparator.comparingInt(Failover::generation))
                .orElse(null);
        Integer closeAfter = null;
        if (earlier != null && earlier.generation() >= cuts.generation()) {
            closeAfter = earlier.closeAfter();
        } else if (earlier != null && earlier.isRecent(wallMillis)) {
            closeAfter = earlier.firstMissed();
        }
        return new GroupMark(
                true,
                cuts.generation(),
                cuts.lossy() ? new Failover(cuts.generation(), wallMillis, closeAfter) : earlier);
    }

    /** Replaces the mark of a promotion that is being done again. It vouches for nothing in that generation. */
    public GroupMark withdrawn() {
        return new GroupMark(true, generation - 1, failover);
    }

    public static @Nullable GroupMark of(@Nullable Commit commit) {
        if (commit != null && Json.read(commit.metadata(), Versioned.class).version() > VERSION) {
            throw new Malformed(GroupMark.class, "it has a later format version");
        }
        return commit == null ? null : Json.read(commit.metadata(), GroupMark.class);
    }

    public Commit toCommit(long wallMillis) {
        String json = Json.write(Json.TEXT.<ObjectNode>valueToTree(this).put("version", VERSION));
        return new Commit(new Position(generation, -1), json, wallMillis, -1, NOT_A_TOPIC);
    }

    public boolean writes(int linkGeneration) {
        return writer && generation >= linkGeneration;
    }

    public boolean follows(Link link) {
        return !writer && generation == link.generation();
    }
}
