package io.twinlog.agent.groups.lossy;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.Clients;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.fence.Listeners;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.producers.Recent;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.protocol.ApiKeys;
import org.apache.kafka.common.requests.AbstractResponse;
import org.apache.kafka.common.requests.ListOffsetsResponse;
import org.apache.kafka.image.TopicImage;
import org.apache.kafka.network.Request;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link OldBuffers} that no check gives away. Java checks no position that lacks an epoch, as after a reset or a
 * seek. If its buffer then takes it past the cut, it fetches at an offset that this cluster has neither given nor checked.
 */
final class FirstFetches {
    private static final int MAX_REMEMBERED = 200_000;

    private record Reading(String connection, TopicPartition partition) {}

    private final Broker broker;
    private final Listeners listeners;
    private final Recent<Reading, Long> listed = new Recent<>(MAX_REMEMBERED);
    private final Recent<Reading, Boolean> seen = new Recent<>(MAX_REMEMBERED);

    FirstFetches(Broker broker) {
        this.broker = broker;
        listeners = new Listeners(broker);
        broker.requests().after(ApiKeys.LIST_OFFSETS, this::listed);
    }

    /** A sound seek looks the same and costs an election. So this is only for clients that may have just crossed by themselves. */
    boolean watches(Request request) {
        return broker.service(OldPositions.class).justFailedOver()
                && Clients.isJava(request.context())
                && listeners.followed(request) != null;
    }

    private AbstractResponse listed(Request request, AbstractResponse response) {
        if (watches(request)) {
            for (var topic : ((ListOffsetsResponse) response).topics()) {
                topic.partitions()
                        .forEach(each ->
                                listed.put(reading(request, topic.name(), each.partitionIndex()), each.offset()));
            }
        }
        return response;
    }

    void checked(Request request, String topic, int partition) {
        if (watches(request)) {
            seen.put(reading(request, topic, partition), true);
        }
    }

    /** For a request that is watched: the cut, if this is such a fetch. It is named only once. */
    @Nullable
    Position passedCut(Request request, TopicImage topic, FetchPartition asked) {
        var partition = topic.partitions().get(asked.partition());
        Cuts cuts = OldPositions.lossyCuts(broker.view(), topic.name());
        if (cuts == null
                || partition == null
                || partition.leader != broker.brokerId()
                || partition.leaderEpoch != asked.currentLeaderEpoch()) {
            return null;
        }
        Reading reading = reading(request, topic.name(), asked.partition());
        boolean first = seen.put(reading, true) == null;
        Long given = listed.remove(reading);
        if (!first || (given != null && given == asked.fetchOffset())) {
            return null;
        }
        Position cut = cuts.positions().get(new PartitionId(LinkView.id(topic.id()), asked.partition()));
        return cut != null && asked.fetchOffset() > cut.offset() ? cut : null;
    }

    private static Reading reading(Request request, String topic, int partition) {
        return new Reading(request.context().connectionId, new TopicPartition(topic, partition));
    }
}
