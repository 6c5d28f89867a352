package io.twinlog.core.link;

import java.util.UUID;

/** A coordinator's log that the standby keeps a copy of, under a name of its own. */
public enum Shadow {
    OFFSETS("__consumer_offsets", "offsets"),
    TRANSACTIONS("__transaction_state", "transactions");

    private final String source;
    private final String suffix;

    Shadow(String source, String suffix) {
        this.source = source;
        this.suffix = suffix;
    }

    /** The writer's topic that is copied. */
    public String sourceTopic() {
        return source;
    }

    /** The standby's topic that holds the copy. */
    public String topic(LinkSpec link) {
        return Internal.PREFIX + "." + link.name() + "." + link.id() + "." + suffix;
    }

    /** Stands for both the source and its copy in a point, since their topic IDs differ. */
    public UUID pointId() {
        return new UUID(-1, ordinal());
    }
}
