package io.twinlog.agent.broker;

import io.twinlog.core.Call;
import io.twinlog.core.link.Link;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.message.TxnOffsetCommitRequestData;
import org.apache.kafka.image.TopicImage;
import org.jspecify.annotations.Nullable;

/**
 * A group and a topic whose offsets are in a transaction. A link may be altered between two looks, and brokers hear of that at
 * different times, so these are sent and kept by name, and whoever judges the transaction finds all owners in one view.
 */
public record OffsetSource(String group, String topic) {
    /** To the leader of one log of that shadow: which offsets has this producer's open transaction committed there? */
    public record ListShadowed(String shadow, int log, long producerId) implements Call<Shadowed> {}

    public record Shadowed(Set<OffsetSource> sources) {}

    public static Set<OffsetSource> in(LinkView view, TxnOffsetCommitRequestData commit) {
        return commit.topics().stream()
                .map(topic -> of(view, commit.groupId(), topic.name(), topic.topicId()))
                .collect(Collectors.toSet());
    }

    /** A request names its topic in one of the two ways. */
    public static OffsetSource of(LinkView view, String group, String topic, Uuid topicId) {
        TopicImage byId = topic.isEmpty() ? view.image().topics().getTopic(topicId) : null;
        return new OffsetSource(group, byId == null ? topic : byId.name());
    }

    /** The link that has both the topic and the group. */
    public @Nullable Link link(LinkView view) {
        Link link = view.linkOfTopic(topic);
        return link != null && view.hasGroup(link.spec(), group) ? link : null;
    }

    /** Null if none of them is a link's. */
    public static @Nullable Link link(LinkView view, Set<OffsetSource> sources) {
        return sources.stream()
                .flatMap(source -> Stream.ofNullable(source.link(view)))
                .findAny()
                .orElse(null);
    }

    /** The links that take some of them across. A group's link also takes its offsets on another link's topic. */
    public static List<Link> carriers(LinkView view, Collection<OffsetSource> sources) {
        return sources.stream()
                .filter(source -> source.topic.isEmpty() || view.linkOfTopic(source.topic) != null)
                .flatMap(source -> Stream.ofNullable(view.linkOfGroup(source.group)))
                .distinct()
                .toList();
    }
}
