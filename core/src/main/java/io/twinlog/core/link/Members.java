package io.twinlog.core.link;

/**
 * The names that a link has.
 *
 * @param ids all for the link that has those which no other names
 */
public record Members(NameFilter topics, NameFilter groups, NameFilter ids) {
    public static final Members NONE = new Members(NameFilter.NONE, NameFilter.NONE, NameFilter.NONE);

    public static Members of(LinkSpec spec) {
        return new Members(spec.topics(), spec.groups(), spec.ids());
    }

    /** Those settings with these names. */
    public LinkSpec in(LinkSpec spec) {
        return new LinkSpec(
                spec.name(),
                spec.id(),
                spec.peerClusterId(),
                spec.peerBootstrap(),
                spec.witness(),
                topics,
                groups,
                spec.principals(),
                spec.followingListeners(),
                spec.throttleBytesPerSecond(),
                spec.paused(),
                spec.failover(),
                spec.earlier(),
                spec.earlierGroups(),
                ids);
    }
}
