package io.twinlog.agent.migration;

import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.NameFilter;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;

/** Reads the committed offsets of the source's groups. The Admin client would silently leave out those that are not stable. */
record SourceGroups(SourceCluster source) {
    /**
     * @param stable whether to fail while an open transaction may change an offset
     * @return by group, the offsets for all topics
     */
    Map<String, List<GroupOffset>> read(NameFilter wanted, Predicate<String> topics, boolean stable) {
        SourceLayout layout = coordinators();
        if (!layout.routes().stream().allMatch(layout::hasLeader)) {
            throw new NoAnswer("some of the source's groups have no coordinator");
        }
        Map<String, List<GroupOffset>> offsets = new TreeMap<>();
        source.onEach(layout.brokers().values(), broker -> read(broker, wanted, topics, stable))
                .forEach(offsets::putAll);
        // A group that moves from one coordinator to another may be listed by neither.
        if (stable && !Set.copyOf(coordinators().routes()).equals(Set.copyOf(layout.routes()))) {
            throw new NoAnswer("the source's group coordinators are moving");
        }
        return offsets;
    }

    private SourceLayout coordinators() {
        return source.layout(List.of(Topic.GROUP_METADATA_TOPIC_NAME));
    }

    private static Map<String, List<GroupOffset>> read(
            KafkaConnection broker, NameFilter wanted, Predicate<String> topics, boolean stable) {
        ListGroupsResponse listed =
                broker.call(new ListGroupsRequest.Builder(new ListGroupsRequestData()), SourceCluster.TIMEOUT);
        SourceCluster.check("list its groups", listed.data().errorCode());
        List<String> groups = listed.data().groups().stream()
                .filter(group -> !group.groupType().equalsIgnoreCase(GroupType.SHARE.toString()))
                .map(ListGroupsResponseData.ListedGroup::groupId)
                .filter(wanted::matches)
                .toList();
        // Kafka 2.8 takes one group in a request.
        Iterator<AbstractResponse> answers = SourceCluster.pipeline(
                        broker,
                        groups.stream().map(group -> request(group, stable)).toList())
                .iterator();
        Map<String, List<GroupOffset>> offsets = new HashMap<>();
        for (String group : groups) {
            var answer = ((OffsetFetchResponse) answers.next()).group(group);
            String what = "give the offsets of group " + group;
            SourceCluster.check(what, answer.errorCode());
            answer.topics().stream()
                    .filter(topic -> topics.test(topic.name()))
                    .flatMap(topic -> topic.partitions().stream())
                    .forEach(partition -> SourceCluster.check(what, partition.errorCode()));
            offsets.put(group, GroupOffset.in(answer));
        }
        return offsets;
    }

    private static OffsetFetchRequest.Builder request(String group, boolean stable) {
        return OffsetFetchRequest.Builder.forTopicNames(
                new OffsetFetchRequestData().setRequireStable(stable).setGroups(List.of(everyTopic(group))), false);
    }

    static OffsetFetchRequestGroup everyTopic(String group) {
        return new OffsetFetchRequestGroup().setGroupId(group).setTopics(null);
    }
}
