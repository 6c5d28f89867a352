package io.twinlog.core.link;

import java.util.List;

/**
 * Tells the topics that have joined a link since its standby last followed. Until the standby has compared them with the
 * writer's, a copy may be left from an earlier time in the link, so a failover keeps them closed.
 *
 * @param generation the one that was being mirrored
 * @param earlier each selection of topics that the link has had since then, but for the present one
 */
public record Uncompared(int generation, List<NameFilter> earlier) {
    /** The name of the attachment. */
    public static final String KEY = "uncompared";

    /** The name of another, which stays until all of those topics are in the recovery point. */
    public static final String UNJOINED = "unjoined";

    /** @param link as a standby, or as the writer that it has become */
    public boolean includes(Link link, String topic) {
        return isFor(link) && !earlier.stream().allMatch(topics -> topics.matches(topic));
    }

    public boolean isFor(Link link) {
        return generation == link.state().localBand() - 1;
    }
}
