package io.twinlog.agent.point;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Shadow;
import io.twinlog.core.point.Layout;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import kafka.cluster.Partition;
import kafka.server.ReplicaManager;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;
import org.jspecify.annotations.Nullable;

/** A link's partitions in one metadata image. On the standby, the shadows stand for the coordinators' logs.
 * Topics that are still joining are left out, so that nothing waits for their first copy. */
record ImageLayout(LinkView view, Link link) implements Layout {
    @Override
    public @Nullable Leader leader(PartitionId partition) {
        TopicImage topic = topic(partition);
        PartitionRegistration state = topic == null ? null : topic.partitions().get(partition.index());
        return state == null ? null : new Leader(state.leader, state.leaderEpoch);
    }

    @Override
    public List<PartitionId> all() {
        List<PartitionId> all = new ArrayList<>();
        for (TopicImage topic : view.topics(link)) {
            if (isJoining(topic.name())) {
                continue;
            }
            UUID id = LinkView.id(topic.id());
            topic.partitions().keySet().forEach(index -> all.add(new PartitionId(id, index)));
        }
        for (Shadow shadow : Shadow.values()) {
            all.addAll(logs(shadow));
        }
        return all;
    }

    @Override
    public List<PartitionId> logs(Shadow shadow) {
        TopicImage topic = log(shadow);
        return topic == null
                ? List.of()
                : topic.partitions().keySet().stream()
                        .map(index -> new PartitionId(shadow.pointId(), index))
                        .toList();
    }

    @Override
    public @Nullable PartitionId find(String name, int index) {
        TopicImage topic = view.image().topics().getTopic(name);
        if (topic == null || !topic.partitions().containsKey(index)) {
            return null;
        }
        if (name.equals(Shadow.OFFSETS.sourceTopic())) {
            return new PartitionId(Shadow.OFFSETS.pointId(), index);
        }
        return isLinked(name) ? new PartitionId(LinkView.id(topic.id()), index) : null;
    }

    @Override
    public String describe(PartitionId partition) {
        TopicImage topic = topic(partition);
        return (topic == null ? LinkView.kafkaId(partition.topic()).toString() : topic.name()) + "-"
                + partition.index();
    }

    /** This broker's replica, if it has one. */
    @Nullable
    Partition replica(ReplicaManager replicas, PartitionId partition) {
        TopicImage topic = topic(partition);
        if (topic == null) {
            return null;
        }
        scala.Option<Partition> local = replicas.onlinePartition(new TopicPartition(topic.name(), partition.index()));
        return local.isDefined() && local.get().topicId().contains(topic.id()) ? local.get() : null;
    }

    private @Nullable TopicImage topic(PartitionId partition) {
        for (Shadow shadow : Shadow.values()) {
            if (Layout.isLog(partition, shadow)) {
                return log(shadow);
            }
        }
        TopicImage topic = view.topic(link, partition.topic());
        return topic == null || isJoining(topic.name()) ? null : topic;
    }

    private boolean isJoining(String topic) {
        Link now = view.link(link.name());
        return now != null && now.spec().isJoining(topic);
    }

    private @Nullable TopicImage log(Shadow shadow) {
        return view.image()
                .topics()
                .getTopic(link.phase().writerSide() ? shadow.sourceTopic() : shadow.topic(link.spec()));
    }

    @Override
    public boolean isLinked(String topic) {
        Link owner = view.linkOfTopic(topic);
        return owner != null
                && owner.name().equals(link.name())
                && !owner.spec().isJoining(topic);
    }
}
