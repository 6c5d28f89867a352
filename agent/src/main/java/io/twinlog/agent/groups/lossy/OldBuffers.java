package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.Coordinator;
import io.twinlog.agent.groups.ends.BandEnds;
import io.twinlog.core.call.Address;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.protocol.Errors;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import scala.jdk.javaapi.CollectionConverters;

/**
 * Makes a Java consumer check its position again once it has delivered a buffer from before a failover. A paused one passes
 * its check below the cut, and the buffer then takes it past. So its next fetch lies past the cut, as after a sound seek.
 * A new leader epoch tells the two apart: the client checks again, and goes back only if its last record is lost.
 */
public final class OldBuffers {
    private static final Logger LOG = LoggerFactory.getLogger(OldBuffers.class);
    private static final Duration TIMEOUT = Duration.ofSeconds(5);
    private static final Duration SELDOM = Duration.ofMinutes(5);
    private static final Duration APART = Duration.ofSeconds(3);
    private static final int MAX_REMEMBERED = 100_000;

    /**
     * A check of an earlier generation's position, which no fetch has followed yet.
     *
     * @param end where that generation's records end
     * @param lossy whether a failover may have come since
     */
    private record Check(int leaderEpoch, long end, boolean lossy, boolean overrun) {}

    private record Raised(int fromEpoch, long nanos) {}

    private final Broker broker;
    private final LastFailovers failovers;
    private final FirstFetches firstFetches;
    private final Recent<PartitionId, Raised> raised = new Recent<>(MAX_REMEMBERED);
    private final Map<String, Map<PartitionId, Check>> byConnection = new ConcurrentHashMap<>();

    public OldBuffers(Broker broker, Coordinator.Finder coordinators) {
        this.broker = broker;
        failovers = new LastFailovers(broker, coordinators);
        firstFetches = new FirstFetches(broker);
        broker.requests().after(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::checked);
        broker.requests().before(ApiKeys.FETCH, this::fetching);
    }

    private AbstractResponse checked(Request request, AbstractResponse response) {
        var checks = request.body(OffsetsForLeaderEpochRequest.class);
        if (checks.replicaId() >= 0 || !Clients.isJava(request.context())) {
            return response;
        }
        LinkView view = broker.view();
        for (var topic : ((OffsetsForLeaderEpochResponse) response).data().topics()) {
            TopicImage named = view.image().topics().getTopic(topic.topic());
            for (var answer : topic.partitions()) {
                if (named != null && answer.errorCode() == Errors.NONE.code()) {
                    firstFetches.checked(request, topic.topic(), answer.partition());
                    note(
                            request.context().connectionId,
                            new PartitionId(LinkView.id(named.id()), answer.partition()),
                            check(view, new TopicPartition(topic.topic(), answer.partition()), answer.leaderEpoch()));
                }
            }
        }
        return response;
    }

    /** Null if nothing that followed a record of that epoch can have been lost. */
    private @Nullable Check check(LinkView view, TopicPartition name, int epoch) {
        Link link = view.linkOfTopic(name.topic());
        var partition = broker.server().replicaManager().onlinePartition(name);
        if (link == null || epoch < 0 || !link.phase().takesWrites() || partition.isEmpty()) {
            return null;
        }
        boolean lossy = view.cuts(link).filter(Cuts::lossy).isPresent();
        int band = EpochBands.bandOf(epoch);
        Position end = band < link.generation() - (lossy ? 0 : 1) ? BandEnds.of(partition.get(), band) : null;
        return end == null
                ? null
                : new Check(
                        partition.get().getLeaderEpoch(), end.offset(), lossy || failovers.maySince(link, band), false);
    }

    private void note(String connection, PartitionId partition, @Nullable Check check) {
        byConnection.compute(connection, (same, earlier) -> {
            Map<PartitionId, Check> checks = earlier == null ? new ConcurrentHashMap<>() : earlier;
            checks.compute(partition, (also, last) -> check);
            return checks.isEmpty() ? null : checks;
        });
    }

    private boolean fetching(Request request) {
        String connection = request.context().connectionId;
        if (firstFetches.watches(request)) {
            doubtFirstFetches(request);
        }
        Map<PartitionId, Check> checks = byConnection.get(connection);
        if (checks == null) {
            return false;
        }
        for (var topic : request.body(FetchRequest.class).data().topics()) {
            TopicImage named = broker.view().image().topics().getTopic(topic.topic());
            for (var asked : topic.partitions()) {
                var id = new PartitionId(LinkView.id(named == null ? topic.topicId() : named.id()), asked.partition());
                Check check = checks.get(id);
                // A lower epoch may be the one set below, since a request that was held passes here again.
                if (check == null || asked.currentLeaderEpoch() < check.leaderEpoch()) {
                    continue;
                }
                if (asked.currentLeaderEpoch() == check.leaderEpoch() && asked.fetchOffset() > check.end()) {
                    // Kafka then refuses it, and so does the fetch session, for which the client need not repeat it.
                    asked.setCurrentLeaderEpoch(check.leaderEpoch() - 1);
                    note(connection, id, new Check(check.leaderEpoch(), check.end(), check.lossy(), true));
                } else {
                    note(connection, id, null);
                }
            }
        }
        return false;
    }

    /** Each counts as if a check had come just before. */
    private void doubtFirstFetches(Request request) {
        var topics = broker.view().image().topics();
        for (var topic : request.body(FetchRequest.class).data().topics()) {
            TopicImage named = topics.getTopic(topic.topic());
            TopicImage image = named != null ? named : topics.getTopic(topic.topicId());
            for (var asked : topic.partitions()) {
                Position cut = image == null ? null : firstFetches.passedCut(request, image, asked);
                if (image != null && cut != null) {
                    note(
                            request.context().connectionId,
                            new PartitionId(LinkView.id(image.id()), asked.partition()),
                            new Check(asked.currentLeaderEpoch(), cut.offset(), true, false));
                }
            }
        }
    }

    /** Asks for the new epochs, until they have come. For one thread. */
    public void review() {
        List<Store.Bump> bumps = new ArrayList<>();
        LinkView view = broker.view();
        var topics = view.image().topics();
        byConnection.forEach((connection, checks) -> {
            // Its fetch will come on another, where nothing shows whose it is.
            boolean closed = isClosed(connection);
            checks.forEach((id, check) -> {
                var partition = topics.getPartition(LinkView.kafkaId(id.topic()), id.index());
                if (partition == null || partition.leaderEpoch > check.leaderEpoch()) {
                    checks.remove(id, check);
                } else if ((closed || check.overrun()) && isWritten(view, id) && isDue(id, check, closed)) {
                    bumps.add(new Store.Bump(id, check.leaderEpoch()));
                }
            });
            byConnection.computeIfPresent(connection, (same, left) -> left.isEmpty() ? null : left);
        });
        if (!bumps.isEmpty()) {
            LOG.info("Raising {} leader epochs, for consumers that may have read past a failover's cut", bumps.size());
            broker.network().await(Address.CONTROLLER, new Store.BumpEpochs(bumps), TIMEOUT);
        }
    }

    /**
     * Switchovers alone leave old epochs in idle groups' offsets, which a tool may check and hang up on again and again.
     * And a fetch that is being refused can wait a little, lest one seek after another keep the mirror from copying.
     */
    private boolean isDue(PartitionId id, Check check, boolean closed) {
        if (closed && (check.lossy() || check.overrun())) {
            return true;
        }
        Raised last = raised.get(id);
        if (last == null || System.nanoTime() - last.nanos() > (check.overrun() ? APART : SELDOM).toNanos()) {
            raised.put(id, new Raised(check.leaderEpoch(), System.nanoTime()));
            return true;
        }
        return last.fromEpoch() == check.leaderEpoch();
    }

    /** An election would hold up a switchover, which brings a new epoch itself. */
    private static boolean isWritten(LinkView view, PartitionId id) {
        TopicImage topic = view.image().topics().getTopic(LinkView.kafkaId(id.topic()));
        Link link = topic == null ? null : view.linkOfTopic(topic.name());
        return link == null || link.phase() == Phase.WRITING;
    }

    private boolean isClosed(String connection) {
        return broker.server().socketServer().dataPlaneAcceptors().values().stream()
                .flatMap(acceptor -> CollectionConverters.asJava(acceptor.processors()).stream())
                .noneMatch(processor -> processor.channel(connection).isDefined());
    }
}
