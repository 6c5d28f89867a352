package io.twinlog.core.sync;

import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.call.Outlasting;
import io.twinlog.core.link.Link;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A client's deletion of a linked topic, as the writer stores it until the topic is gone. The standby gives its copy up
 * first, since the writer's own deletion removes offsets and drops markers, and those effects cross at once. It counts only
 * in its generation. See journal/the-standby-deletes-first.md.
 *
 * @param decided whether the topic is closed for good, and is no longer offered to the standby
 * @param coveredOffsets the sum of its partitions' ends, if the standby's recovery point had reached them all
 * @param outlasting null if no transaction was open in it
 */
public record Deletion(
        int generation,
        UUID topic,
        boolean decided,
        @Nullable Long coveredOffsets,
        @Nullable Outlasting outlasting) {
    public static final String PREFIX = "deleting.";

    public static Deletion ordered(Link link, UUID topic) {
        return new Deletion(link.generation(), topic, false, null, null);
    }

    public Deletion decide(@Nullable Long covered, @Nullable Outlasting open) {
        return new Deletion(generation, topic, true, covered, open);
    }

    public String key() {
        return PREFIX + generation + "." + topic;
    }

    public boolean countsIn(Link link) {
        return link.phase().writerSide() && link.generation() == generation;
    }

    /** Whether the writer has a topic that its standby may have given up. */
    public static boolean isAnyDecided(LocalCluster cluster, Link link) {
        return cluster.attachmentNames(link.name()).stream()
                .filter(name -> name.startsWith(PREFIX))
                .flatMap(name -> cluster.attachment(link.name(), name, Deletion.class).stream())
                .anyMatch(deletion -> deletion.decided() && deletion.countsIn(link));
    }
}
