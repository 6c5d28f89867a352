package io.twinlog.agent.groups.coordinator;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.GroupCoordinators;
import io.twinlog.core.call.LocalCluster;
import io.twinlog.core.link.LinkSpec;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.kafka.coordinator.group.Group;

/** A link's groups at this broker's coordinators. */
public final class LiveGroups {
    private LiveGroups() {}

    /** Blocks. Those with members, and the link's topics that each subscribes to. */
    public static Map<String, Set<String>> topicsByGroup(Broker broker, LinkSpec link) {
        List<LocalCluster.Topic> topics = broker.topics(link.name());
        Map<String, Set<String>> live = new HashMap<>();
        coordinators(broker, link).forEach(each -> live.putAll(each.run((shard, records) -> live(shard, topics))));
        return live;
    }

    /** Blocks. Also those that have only offsets. */
    public static Stream<String> names(Broker broker, LinkSpec link) {
        return coordinators(broker, link).flatMap(each -> each.read(Shard::names).stream());
    }

    private static Stream<Coordinator> coordinators(Broker broker, LinkSpec link) {
        return GroupCoordinators.all(broker.view()).entrySet().stream()
                .filter(partition -> partition.getValue().leader == broker.brokerId())
                .map(partition -> new Coordinator(broker, link, partition.getKey()));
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
