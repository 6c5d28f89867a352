package io.twinlog.agent.mirror;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.TopicDelta;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.LeaderRecoveryState;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * On the writer: where the standby may still hold records that an election has discarded here. A failover would bring
 * them back, until the standby has shown the current leader a copy without them.
 */
public final class LostTails implements Component {
    private final Broker broker;
    private final Map<TopicPartition, Integer> followedInEpoch = new ConcurrentHashMap<>();
    private final Set<TopicPartition> electedUncleanly = ConcurrentHashMap.newKeySet();

    public LostTails(Broker broker) {
        this.broker = broker;
    }

    /** @param lossSeen whether the log is known to lack something, so that it need not have seen the election */
    public boolean mayReturn(Link link, TopicPartition partition, boolean lossSeen) {
        TopicImage topic = broker.view().image().topics().getTopic(partition.topic());
        PartitionRegistration now = topic == null ? null : topic.partitions().get(partition.partition());
        return now != null
                && link.state().arming().bindsWriter()
                && followedInEpoch.getOrDefault(partition, -1) < now.leaderEpoch
                && (lossSeen || isUnclean(now) || electedUncleanly.contains(partition));
    }

    /** The standby aligns with every new leader, and once more after it has truncated. */
    void aligning(Leader leader, Lineage copy) {
        if (copy.sharedEnd(Logs.lineage(leader.log())) >= copy.end()) {
            followedInEpoch.put(leader.name(), leader.localEpoch());
            electedUncleanly.remove(leader.name());
        } else {
            followedInEpoch.remove(leader.name());
        }
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (delta.topicsDelta() == null) {
            return;
        }
        if (!delta.topicsDelta().deletedTopicIds().isEmpty()) {
            followedInEpoch.keySet().removeIf(partition -> wasDeleted(previous, delta, partition));
            electedUncleanly.removeIf(partition -> wasDeleted(previous, delta, partition));
        }
        for (TopicDelta topic : delta.topicsDelta().changedTopics().values()) {
            topic.partitionChanges().forEach((index, now) -> {
                if (now.leader != broker.brokerId()) {
                    // Only a leader hears that the standby has followed.
                    electedUncleanly.remove(new TopicPartition(topic.name(), index));
                } else if (isUnclean(now)) {
                    electedUncleanly.add(new TopicPartition(topic.name(), index));
                }
            });
        }
    }

    private static boolean wasDeleted(LinkView previous, MetadataDelta delta, TopicPartition partition) {
        TopicImage topic = previous.image().topics().getTopic(partition.topic());
        return topic != null && delta.topicsDelta().deletedTopicIds().contains(topic.id());
    }

    private static boolean isUnclean(PartitionRegistration partition) {
        return partition.leaderRecoveryState == LeaderRecoveryState.RECOVERING;
    }
}
