package io.twinlog.agent.mirror.writer;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Leader;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import io.twinlog.core.mirror.Lineage;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.metadata.PartitionRegistration;

/**
 * On the writer: where the standby may still hold records that an election has discarded here. A failover would bring
 * them back, until the standby has shown the current leader a copy without them. No leader need have seen the election,
 * since each new one starts in doubt.
 */
public final class LostTails implements Component {
    private final Broker broker;
    private final Map<TopicPartition, Integer> followedInEpoch = new ConcurrentHashMap<>();

    public LostTails(Broker broker) {
        this.broker = broker;
    }

    public boolean mayReturn(Link link, TopicPartition partition) {
        PartitionRegistration now = Logs.registration(broker, partition);
        return now != null
                && link.state().arming().bindsWriter()
                && followedInEpoch.getOrDefault(partition, -1) < now.leaderEpoch;
    }

    /**
     * The standby describes its copy to every new leader, after it has truncated, and when its followers have.
     *
     * @param comparable whether equal epochs mean equal records, which they need not after a restore
     * @return whether the doubt remains
     */
    boolean described(Leader leader, SourceLogs.Wanted copy, boolean comparable) {
        if (new Lineage(0, copy.end(), copy.eras()).sharedEnd(Logs.lineage(leader.log())) < copy.end()) {
            followedInEpoch.remove(leader.name());
        } else if (comparable && !copy.leaderOnly()) {
            followedInEpoch.put(leader.name(), leader.localEpoch());
        }
        return followedInEpoch.getOrDefault(leader.name(), -1) < leader.localEpoch();
    }

    @Override
    public void afterMetadata(LinkView previous, LinkView view, MetadataDelta delta) {
        if (delta.topicsDelta() != null
                && !delta.topicsDelta().deletedTopicIds().isEmpty()) {
            followedInEpoch.keySet().removeIf(partition -> wasDeleted(previous, delta, partition));
        }
    }

    private static boolean wasDeleted(LinkView previous, MetadataDelta delta, TopicPartition partition) {
        TopicImage topic = previous.image().topics().getTopic(partition.topic());
        return topic != null && delta.topicsDelta().deletedTopicIds().contains(topic.id());
    }
}
