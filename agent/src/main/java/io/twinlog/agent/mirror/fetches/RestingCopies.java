package io.twinlog.agent.mirror.fetches;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.log.Logs;
import io.twinlog.core.link.Link;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;
import kafka.cluster.Partition;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Keeps idle copies out of the fetches of the standby's own followers. Kafka reads every partition of a fetch session
 * five times for each request, and a beat makes a request. But only mirroring changes a copy, so it can say which to read.
 *
 * <p>A copy that is left out is only not fetched yet, so a mistake here can delay it, and for three seconds at most.
 */
public final class RestingCopies {
    private final Broker broker;

    /** The session of the follower's request that this thread handles; none if the answer must list every partition. */
    private final ThreadLocal<@Nullable Integer> sessionId = new ThreadLocal<>();

    private final Map<Integer, FollowerSession> sessions = new ConcurrentHashMap<>();

    /** By partition and follower. */
    private final Map<TopicPartition, Map<Integer, FollowerSession.Rest>> rests = new ConcurrentHashMap<>();

    private volatile boolean mirroring;

    public RestingCopies(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.FETCH, this::note);
    }

    private boolean note(Request request) {
        FetchRequest fetch = (FetchRequest) request.body();
        if (fetch.isFromFollower()) {
            sessionId.set(
                    mirroring && !fetch.metadata().isFull() ? fetch.metadata().sessionId() : null);
        }
        return false;
    }

    /** For a follower's fetch that Kafka has authorized. */
    public @Nullable FollowerSession session() {
        Integer id = sessionId.get();
        return id == null
                ? null
                : sessions.computeIfAbsent(
                        id, absent -> new FollowerSession(this, broker.server().replicaManager()));
    }

    /** The partition, if only mirroring changes it and this broker leads it. */
    @Nullable
    Partition copy(TopicIdPartition name) {
        Link link = Logs.linkOf(broker.view(), name.topic());
        return link == null || !link.phase().mirrors()
                ? null
                : Logs.partition(broker, name.topicPartition())
                        .filter(Partition::isLeader)
                        .orElse(null);
    }

    void watch(int follower, FollowerSession.Rest rest) {
        rests.computeIfAbsent(rest.name.topicPartition(), absent -> new ConcurrentHashMap<>())
                .put(follower, rest);
    }

    /** The copy has changed, so the next answer to each follower covers it. */
    public void stir(Partition partition) {
        restsOf(partition).forEach(FollowerSession.Rest::stir);
    }

    /** The same, and a fetch that waits is answered now if the log's end has moved. Call it outside any lock. */
    public void wake(Partition partition) {
        restsOf(partition).forEach(FollowerSession.Rest::wake);
    }

    private Iterable<FollowerSession.Rest> restsOf(Partition partition) {
        return rests.getOrDefault(partition.topicPartition(), Map.of()).values();
    }

    /** Once a link or a leader has changed, what rests may now be written by clients, or led elsewhere. */
    public void reconsider(LinkView previous, LinkView view, MetadataDelta delta) {
        mirroring = view.links().stream().anyMatch(link -> link.phase().mirrors());
        if (!view.links().equals(previous.links()) || changesLed(previous, delta.topicsDelta())) {
            sessions.values().forEach(FollowerSession::reconsider);
        }
    }

    /** Whether it changes a partition that this broker led, or leads now. */
    private boolean changesLed(LinkView previous, @Nullable TopicsDelta delta) {
        return delta != null
                && (!delta.deletedTopicIds().isEmpty()
                        || delta.changedTopics().values().stream()
                                .anyMatch(topic -> topic.partitionChanges().entrySet().stream()
                                        .flatMap(change -> Stream.of(
                                                change.getValue(),
                                                previous.image().topics().getPartition(topic.id(), change.getKey())))
                                        .anyMatch(state -> state != null && state.leader == broker.brokerId())));
    }

    public void tidy() {
        sessions.values().removeIf(FollowerSession::isAbandoned);
        rests.values().forEach(byFollower -> byFollower.values().removeIf(FollowerSession.Rest::isAbandoned));
        rests.keySet().removeIf(name -> Logs.partition(broker, name).isEmpty());
    }
}
