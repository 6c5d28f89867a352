package io.twinlog.agent.groups;

import io.twinlog.agent.broker.Broker;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.LinkSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import org.apache.kafka.coordinator.group.Group;
import org.apache.kafka.image.TopicImage;

/** Which groups of a link have members at this broker's coordinators. */
public final class LiveGroups {
    private LiveGroups() {}

    /** Blocks. With the link's topics that each subscribes to. */
    public static Map<String, Set<String>> topicsByGroup(Broker broker, LinkSpec link) {
        TopicImage offsets = broker.view().image().topics().getTopic(Coordinator.TOPIC);
        List<LocalCluster.Topic> topics = broker.topics(link.name());
        Map<String, Set<String>> live = new HashMap<>();
        if (offsets != null) {
            offsets.partitions().forEach((index, partition) -> {
                if (partition.leader == broker.brokerId()) {
                    live.putAll(new Coordinator(broker, link, index).run((shard, records) -> live(shard, topics)));
                }
            });
        }
        return live;
    }

    private static Map<String, Set<String>> live(Shard shard, List<LocalCluster.Topic> topics) {
        Map<String, Set<String>> live = new HashMap<>();
        for (String name : shard.names()) {
            Group group = shard.group(name);
            if (group != null && !group.isEmpty()) {
                live.put(
                        name,
                        topics.stream()
                                .map(LocalCluster.Topic::name)
                                .filter(group::isSubscribedToTopic)
                                .collect(Collectors.toSet()));
            }
        }
        return live;
    }
}
