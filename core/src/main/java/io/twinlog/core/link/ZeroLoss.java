package io.twinlog.core.link;

import org.jspecify.annotations.Nullable;

/**
 * What a link's writer acknowledges only once a failover would keep it.
 *
 * @param groups whose offset commits are held too
 * @param degradeAfterMs how long an answer may wait before the writer goes on asynchronously; null for ever
 */
public record ZeroLoss(
        NameFilter topics, NameFilter groups, @Nullable Long degradeAfterMs) {
    /**
     * Zero loss makes a failover lossless. It is off because it adds a round trip between the regions to each write; turn
     * it on for topics whose records cannot be sent again. See journal/degraded-periods.md.
     */
    public static final ZeroLoss NONE = new ZeroLoss(NameFilter.NONE, NameFilter.NONE, null);

    public static final ZeroLoss ALL = new ZeroLoss(NameFilter.ALL, NameFilter.ALL, null);

    public boolean selectsAny() {
        return !topics.include().isEmpty() || selectsGroups();
    }

    public boolean selectsGroups() {
        return !groups.include().isEmpty();
    }

    /** For a topic that the link covers. */
    public boolean selectsTopic(String topic) {
        return topics.matches(topic);
    }

    /** For a group that the link covers. */
    public boolean selectsGroup(String group) {
        return groups.matches(group);
    }

    public boolean selectsSame(ZeroLoss other) {
        return topics.equals(other.topics) && groups.equals(other.groups);
    }
}
