package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.Component;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.core.groups.OwedResets;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * The leader's side of {@link ClosedPartitions}. An offset that was handed out before its partition's cut has missed being
 * raised to the log's start. Its holder is served from there, since out of range it would skip to the end.
 */
public final class LateStarts implements Component {
    private static final int MAX_REMEMBERED = 200_000;

    private record Waiter(OwedResets.Client client, PartitionId partition, int generation) {}

    private record Look(LinkView view, boolean wanted) {}

    private final Broker broker;
    private final Recent<Waiter, Boolean> waiters = new Recent<>(MAX_REMEMBERED);

    /** Spares every other fetch the look at its partitions. */
    private volatile @Nullable Look look;

    public LateStarts(Broker broker) {
        this.broker = broker;
        broker.requests().before(ApiKeys.OFFSET_FOR_LEADER_EPOCH, this::checking);
        broker.requests().before(ApiKeys.FETCH, this::fetching);
    }

    /** The requests that waited for an opening see its view before any component is told of it. */
    private boolean isWanted(LinkView view) {
        Look last = look;
        if (last == null || !last.view().equals(view)) {
            last = new Look(
                    view,
                    view.links().stream()
                            .flatMap(link -> view.cuts(link).stream())
                            .anyMatch(cuts -> cuts.lossy()
                                    && !(cuts.pending().isEmpty()
                                            && cuts.starts().byPartition().isEmpty())));
            look = last;
        }
        return last.wanted();
    }

    private boolean checking(Request request) {
        OffsetsForLeaderEpochRequest check = request.body(OffsetsForLeaderEpochRequest.class);
        if (check.replicaId() >= 0 || !isWanted(broker.view())) {
            return false;
        }
        LinkView view = broker.view();
        for (var topic : check.data().topics()) {
            TopicImage image = view.image().topics().getTopic(topic.topic());
            Cuts cuts = lossyCuts(view, image);
            for (var asked : topic.partitions()) {
                if (image != null
                        && cuts != null
                        && asked.leaderEpoch() == StoredOffsets.uncheckedEpoch(cuts.generation())) {
                    waiters.put(waiter(request, image, asked.partition(), cuts), true);
                }
            }
        }
        return false;
    }

    private boolean fetching(Request request) {
        FetchRequest fetch = request.body(FetchRequest.class);
        if (fetch.isFromFollower() || !isWanted(broker.view())) {
            return false;
        }
        LinkView view = broker.view();
        for (var topic : fetch.data().topics()) {
            TopicImage named = view.image().topics().getTopic(topic.topic());
            TopicImage image = named != null ? named : view.image().topics().getTopic(topic.topicId());
            Cuts cuts = lossyCuts(view, image);
            if (image == null || cuts == null) {
                continue;
            }
            for (var asked : topic.partitions()) {
                Waiter waiter = waiter(request, image, asked.partition(), cuts);
                Position start = cuts.starts().get(waiter.partition());
                if (cuts.pending().contains(waiter.partition())) {
                    // librdkafka makes no check if the closed partition has a leader.
                    if (Clients.isLibrdkafka(request.context())) {
                        waiters.put(waiter, true);
                    }
                } else if (start != null && asked.fetchOffset() < start.offset() && waiters.get(waiter) != null) {
                    asked.setFetchOffset(start.offset());
                    // A follower would not know of it, and would send it back here.
                    fetch.data().setRackId("");
                }
            }
        }
        return false;
    }

    private static @Nullable Cuts lossyCuts(LinkView view, @Nullable TopicImage topic) {
        Link link = topic == null ? null : view.linkOfTopic(topic.name());
        return link == null ? null : view.cuts(link).filter(Cuts::lossy).orElse(null);
    }

    private static Waiter waiter(Request request, TopicImage topic, int index, Cuts cuts) {
        return new Waiter(Resets.client(request), new PartitionId(LinkView.id(topic.id()), index), cuts.generation());
    }
}
