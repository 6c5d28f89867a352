package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;

/** Finds the logs that a standby copies from this cluster, coordinators' logs included, by either of their names. */
final class WrittenLogs {
    private WrittenLogs() {}

    /** The links of which this cluster is the writer, and whose standbys copy a topic. */
    static List<Link> linksOf(LinkView view, String topic) {
        Stream<Link> links =
                Shadow.ofSource(topic).isPresent() ? view.links().stream() : Stream.ofNullable(view.linkOfTopic(topic));
        return links.filter(link -> link.state().inOffice()).toList();
    }

    /** As both clusters name it. */
    static Optional<PartitionId> id(LinkView view, TopicPartition name) {
        return Optional.ofNullable(view.image().topics().getTopic(name.topic()))
                .map(topic -> Shadow.sharedId(name.topic(), LinkView.id(topic.id()), name.partition()));
    }

    /** Empty if it has been deleted, or has left the link. */
    static Optional<TopicPartition> name(LinkView view, Link link, PartitionId id) {
        return Stream.of(Shadow.values())
                .filter(shadow -> shadow.pointId().equals(id.topic()))
                .map(Shadow::sourceTopic)
                .findAny()
                .or(() -> Optional.ofNullable(view.topic(link, id.topic())).map(TopicImage::name))
                .map(topic -> new TopicPartition(topic, id.index()));
    }
}
