package io.twinlog.agent.migration;

import io.twinlog.client.KafkaConnection;
import io.twinlog.core.NoAnswer;
import io.twinlog.core.link.NameFilter;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.apache.kafka.common.GroupType;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.internals.Topic;
import org.apache.kafka.common.message.ListGroupsRequestData;
import org.apache.kafka.common.message.ListGroupsResponseData;
import org.apache.kafka.common.message.OffsetFetchRequestData;
import org.apache.kafka.common.message.OffsetFetchRequestData.OffsetFetchRequestGroup;
import org.apache.kafka.common.message.OffsetFetchResponseData.OffsetFetchResponseGroup;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListGroupsRequest;
import org.apache.kafka.common.requests.ListGroupsResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.common.utils.Utils;

/** Reads the committed offsets of the source's groups. The Admin client would silently leave out those that are not stable. */
record SourceGroups(SourceCluster source) {

    static final String MOVING = "the source's group coordinators are moving";
    /**
     * Without {@link #requireCoordinators}, a group whose coordinator is down may be left out.
     *
     * @param known groups to ask for even if no broker lists them; one that its coordinator says is gone has no offsets
     * @param stable whether to fail while an open transaction may change an offset
     * @return by group, the offsets for all topics
     */
    Map<String, List<GroupOffset>> read(
            NameFilter wanted, Set<String> known, Predicate<String> topics, boolean stable) {
        SourceLayout layout = led(source.layout(List.of(Topic.GROUP_METADATA_TOPIC_NAME)));
        Map<String, List<GroupOffset>> offsets = new TreeMap<>();
        Consumer<OffsetFetchResponseGroup> take = answer -> offsets.put(answer.groupId(), checked(answer, topics));
        source.onEach(layout.brokers().values(), broker -> fetch(broker, list(broker, wanted), stable))
                .forEach(answers -> answers.forEach(take));
        Set<String> unanswered = new HashSet<>();
        List<String> unlisted =
                known.stream().filter(group -> !offsets.containsKey(group)).toList();
        List<OffsetFetchResponseGroup> answers =
                source.onEach(layout.brokers().values(), broker -> fetch(broker, unlisted, stable)).stream()
                        .flatMap(List::stream)
                        .toList();
        for (OffsetFetchResponseGroup answer : answers) {
            if (answer.errorCode() == Errors.NONE.code()) {
                take.accept(answer);
            } else if (answer.errorCode() != Errors.GROUP_AUTHORIZATION_FAILED.code()
                    && !layout.routes().isEmpty()) {
                unanswered.add(answer.groupId());
            }
        }
        if (!offsets.keySet().containsAll(unanswered)) {
            throw new NoAnswer(MOVING);
        }
        return offsets;
    }

    /** The partitions of the offsets topic in which a transaction is about to change an offset for these topics. */
    Set<TopicPartition> unstableLogs(NameFilter wanted, Predicate<String> topics) {
        SourceLayout layout = source.whole(List.of(Topic.GROUP_METADATA_TOPIC_NAME));
        return source.onEach(layout.brokers().values(), broker -> fetch(broker, list(broker, wanted), true)).stream()
                .flatMap(List::stream)
                .filter(answer -> errors(answer, topics).contains(Errors.UNSTABLE_OFFSET_COMMIT.code()))
                .map(answer -> new TopicPartition(
                        Topic.GROUP_METADATA_TOPIC_NAME,
                        Utils.abs(answer.groupId().hashCode()) % layout.routes().size()))
                .collect(Collectors.toSet());
    }

    /** Fails unless every group has a coordinator. Equal answers show that none has moved in between. */
    Set<SourceLayout.Route> requireCoordinators() {
        return Set.copyOf(
                led(source.whole(List.of(Topic.GROUP_METADATA_TOPIC_NAME))).routes());
    }

    private static SourceLayout led(SourceLayout layout) {
        if (!layout.routes().stream().allMatch(layout::hasLeader)) {
            throw new NoAnswer("some of the source's groups have no coordinator");
        }
        return layout;
    }

    private static List<String> list(KafkaConnection broker, NameFilter wanted) {
        ListGroupsResponse listed =
                broker.call(new ListGroupsRequest.Builder(new ListGroupsRequestData()), SourceCluster.TIMEOUT);
        SourceCluster.check("list its groups", listed.data().errorCode());
        return listed.data().groups().stream()
                .filter(group -> !group.groupType().equalsIgnoreCase(GroupType.SHARE.toString()))
                .map(ListGroupsResponseData.ListedGroup::groupId)
                .filter(wanted::matches)
                .toList();
    }

    /** Kafka 2.8 takes one group in a request. */
    static List<OffsetFetchResponseGroup> fetch(KafkaConnection broker, List<String> groups, boolean stable) {
        Iterator<AbstractResponse> answers = SourceCluster.pipeline(
                        broker,
                        groups.stream().map(group -> request(group, stable)).toList())
                .iterator();
        return groups.stream()
                .map(group -> ((OffsetFetchResponse) answers.next()).group(group))
                .toList();
    }

    private static List<GroupOffset> checked(OffsetFetchResponseGroup answer, Predicate<String> topics) {
        String what = "give the offsets of group " + answer.groupId();
        SourceCluster.check(what, answer.errorCode());
        errors(answer, topics).forEach(error -> SourceCluster.check(what, error));
        return GroupOffset.in(answer);
    }

    private static List<Short> errors(OffsetFetchResponseGroup answer, Predicate<String> topics) {
        return answer.topics().stream()
                .filter(topic -> topics.test(topic.name()))
                .flatMap(topic -> topic.partitions().stream())
                .map(partition -> partition.errorCode())
                .toList();
    }

    private static OffsetFetchRequest.Builder request(String group, boolean stable) {
        return OffsetFetchRequest.Builder.forTopicNames(
                new OffsetFetchRequestData().setRequireStable(stable).setGroups(List.of(everyTopic(group))), false);
    }

    static OffsetFetchRequestGroup everyTopic(String group) {
        return new OffsetFetchRequestGroup().setGroupId(group).setTopics(null);
    }
}
