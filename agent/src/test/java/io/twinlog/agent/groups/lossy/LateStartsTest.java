package io.twinlog.agent.groups.lossy;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.agent.fence.Staging;
import io.twinlog.agent.groups.coordinator.StoredOffsets;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Phase;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.store.Json;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.apache.kafka.common.message.FetchRequestData;
import org.apache.kafka.common.message.FetchRequestData.FetchPartition;
import org.apache.kafka.common.message.FetchRequestData.FetchTopic;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderPartition;
import org.apache.kafka.common.message.OffsetForLeaderEpochRequestData.OffsetForLeaderTopic;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.common.requests.FetchRequest;
import org.apache.kafka.common.requests.OffsetsForLeaderEpochRequest;
import org.apache.kafka.network.Request;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LateStartsTest {
    private static final String TOPIC = TestBroker.PARTITION.topic();
    private static final PartitionId ID = new PartitionId(LinkView.id(TestBroker.TOPIC_ID), 0);

    @Test
    void aReaderIsNotedBeforeAnyComponentIsToldOfTheOpening(@TempDir Path folder) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            new LateStarts(writer.node.broker);
            open(writer, Set.of(ID), Positions.NONE);
            var check = new OffsetForLeaderEpochRequestData().setReplicaId(-1);
            check.topics()
                    .add(new OffsetForLeaderTopic()
                            .setTopic(TOPIC)
                            .setPartitions(List.of(
                                    new OffsetForLeaderPartition().setLeaderEpoch(StoredOffsets.uncheckedEpoch(2)))));
            send(writer, new OffsetsForLeaderEpochRequest(check, (short) 4));

            open(writer, Set.of(), new Positions(Map.of(ID, new Position(50, -1))));
            var from10 =
                    new FetchTopic().setTopic(TOPIC).setPartitions(List.of(new FetchPartition().setFetchOffset(10)));
            Request fetch =
                    send(writer, new FetchRequest(new FetchRequestData().setTopics(List.of(from10)), (short) 12));

            FetchTopic served = fetch.body(FetchRequest.class).data().topics().get(0);
            assertThat(served.partitions().get(0).fetchOffset()).isEqualTo(50);
        } finally {
            writer.node.stop();
        }
    }

    private static void open(FencedWriter writer, Set<PartitionId> pending, Positions starts) {
        Cuts cuts = new Cuts(2, Ending.LOSSY_FAILOVER, false, Positions.NONE, pending, Set.of(), starts);
        Link link = new Link(writer.node.broker.links().get(0).spec(), new LinkState(2, Phase.WRITING, 2));
        writer.node.see(link, Map.of(Cuts.KEY, Json.write(cuts)));
        Staging.lead(writer, TOPIC, 0);
    }

    private static Request send(FencedWriter writer, AbstractRequest body) {
        Request request = Staging.direct(body);
        assertThat(writer.node.broker.requests().intercept(request)).isFalse();
        return request;
    }
}
