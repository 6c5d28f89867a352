package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.CommitRequest;
import io.twinlog.agent.groups.coordinator.Shard;
import io.twinlog.core.groups.GroupMark;
import io.twinlog.core.groups.Slot;
import io.twinlog.core.link.Link;
import io.twinlog.core.producers.Recent;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.apache.kafka.common.message.ConsumerGroupDescribeResponseData;
import org.apache.kafka.common.message.DescribeGroupsResponseData;
import org.apache.kafka.common.message.StreamsGroupDescribeResponseData;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.OffsetFetchRequest;
import org.apache.kafka.common.requests.OffsetFetchResponse;
import org.apache.kafka.network.Request;

/** Knows which connections took a group's position from this cluster, in the present generation. Nothing is durable. */
final class Committers {
    private static final int MAX_REMEMBERED = 200_000;

    /** A transaction's offsets come from its producer, and it was its consumer that read them. */
    private static final String ANY_CONNECTION = "";

    private record Committer(UUID link, int generation, String group, String connection) {
        static Committer of(Link link, String group, String connection) {
            return new Committer(link.spec().id(), link.generation(), group, connection);
        }
    }

    private record Attempt(Committer committer, Slot slot) {}

    private final Broker broker;

    /** With the links as they were then, since a neighbour's failover leaves the connection open. */
    private final Recent<Committer, List<Link>> informed = new Recent<>(MAX_REMEMBERED);

    private final Recent<Attempt, Long> doubted = new Recent<>(MAX_REMEMBERED);

    Committers(Broker broker) {
        this.broker = broker;
        // Kafka's own tool describes a group before it resets its offsets.
        for (ApiKeys api : List.of(
                ApiKeys.OFFSET_FETCH,
                ApiKeys.DESCRIBE_GROUPS,
                ApiKeys.CONSUMER_GROUP_DESCRIBE,
                ApiKeys.STREAMS_GROUP_DESCRIBE)) {
            broker.requests().after(api, this::answered);
        }
    }

    boolean hasRead(Shard shard, String connection, CommitRequest request) {
        String reader = request.transactional() ? ANY_CONNECTION : connection;
        List<Link> then = informed.get(Committer.of(shard.link(), request.group(), reader));
        return then != null
                && request.entries().stream()
                        .map(entry -> entry.slot().topic())
                        .noneMatch(topic -> hasFailedOverSince(shard, topic, then));
    }

    private static boolean hasFailedOverSince(Shard shard, String topic, List<Link> then) {
        GroupMark.Failover failover = shard.failoverOf(topic);
        return failover != null
                && then.stream()
                        .anyMatch(link -> link.spec().coversTopic(topic) && link.generation() < failover.generation());
    }

    /**
     * A consumer that finds the truncation goes back to the cut.
     *
     * @param link the topic's, here and below
     */
    boolean wentBack(Link link, String connection, CommitRequest request, CommitRequest.Entry entry) {
        Attempt attempt = new Attempt(Committer.of(link, request.group(), connection), entry.slot());
        Long earlier = doubted.get(attempt);
        boolean wentBack = earlier != null && entry.position().offset() < earlier;
        if (wentBack) {
            doubted.put(attempt, Long.MAX_VALUE);
        }
        return wentBack;
    }

    boolean isDoubted(Link link, String connection, CommitRequest request, CommitRequest.Entry entry) {
        return doubted.get(new Attempt(Committer.of(link, request.group(), connection), entry.slot())) != null;
    }

    void doubt(Link link, String connection, CommitRequest request, CommitRequest.Entry entry) {
        doubted.put(
                new Attempt(Committer.of(link, request.group(), connection), entry.slot()),
                entry.position().offset());
    }

    private AbstractResponse answered(Request request, AbstractResponse response) {
        LinkView view = broker.view();
        for (String group : groupsRead(request.body(), response)) {
            Link link = view.linkOfGroup(group);
            if (link != null && link.phase().writerSide() && Shard.readsCutLogs(view, link)) {
                informed.put(Committer.of(link, group, request.context().connectionId), view.links());
                informed.put(Committer.of(link, group, ANY_CONNECTION), view.links());
            }
        }
        return response;
    }

    /** The groups that the answer tells of, at any version. */
    static List<String> groupsRead(AbstractRequest request, AbstractResponse response) {
        if (request instanceof OffsetFetchRequest fetch) {
            return fetch.groups().stream()
                    .map(group -> group.groupId())
                    .filter(group ->
                            ((OffsetFetchResponse) response).group(group).errorCode() == Errors.NONE.code())
                    .toList();
        }
        Map<String, Short> errors = new HashMap<>();
        if (response.data() instanceof DescribeGroupsResponseData classic) {
            classic.groups().forEach(group -> errors.put(group.groupId(), group.errorCode()));
            // The last thing that Kafka's tool hears before it sets a new group's offsets.
            errors.replaceAll((group, error) -> error == Errors.GROUP_ID_NOT_FOUND.code() ? Errors.NONE.code() : error);
        } else if (response.data() instanceof ConsumerGroupDescribeResponseData modern) {
            modern.groups().forEach(group -> errors.put(group.groupId(), group.errorCode()));
        } else if (response.data() instanceof StreamsGroupDescribeResponseData streams) {
            streams.groups().forEach(group -> errors.put(group.groupId(), group.errorCode()));
        }
        errors.values().removeIf(error -> error != Errors.NONE.code());
        return List.copyOf(errors.keySet());
    }
}
