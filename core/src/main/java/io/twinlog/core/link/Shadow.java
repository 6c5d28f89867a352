package io.twinlog.core.link;

import java.util.Optional;
import java.util.UUID;
import java.util.stream.Stream;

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

    /** The one that copies a topic of the writer, if that is a coordinator's log. */
    public static Optional<Shadow> ofSource(String topic) {
        return Stream.of(values()).filter(shadow -> shadow.source.equals(topic)).findAny();
    }

    /** How both clusters name a partition of the writer, be it a coordinator's log or not. */
    public static PartitionId sharedId(String topic, UUID topicId, int index) {
        return new PartitionId(ofSource(topic).map(Shadow::pointId).orElse(topicId), index);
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
