package io.twinlog.agent.mirror.writer;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.Broker;
import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.NameFilter;
import io.twinlog.core.link.PartitionId;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import kafka.server.KafkaConfig;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@SuppressWarnings("NullAway")
class DoubtedLogsTest {
    @Test
    void aBrokersOwnFileAllowsNoElection(@TempDir Path folder) throws Exception {
        TestBroker node = new FencedWriter(folder, NameFilter.ALL, Map.of()).node;
        try {
            Broker broker = node.broker;
            Map<String, Object> file = new HashMap<>(broker.server().config().originals());
            file.put("unclean.leader.election.enable", "true");
            TestBroker.set(broker.server(), "config", new KafkaConfig(file));
            lead(broker);
            Standings standings = new Standings(broker);
            standings.read();

            new DoubtedLogs(broker, standings, null, null).electing(TestBroker.PARTITION, true);

            assertThat(standings.closes(broker.links().get(0), new PartitionId(LinkView.id(TestBroker.TOPIC_ID), 0)))
                    .isTrue();
        } finally {
            node.stop();
        }
    }

    private static void lead(Broker broker) {
        MetadataDelta delta =
                new MetadataDelta.Builder().setImage(broker.view().image()).build();
        delta.replay(new TopicRecord().setName(TestBroker.PARTITION.topic()).setTopicId(TestBroker.TOPIC_ID));
        delta.replay(new PartitionRecord()
                .setTopicId(TestBroker.TOPIC_ID)
                .setPartitionId(0)
                .setReplicas(List.of(TestBroker.ID))
                .setIsr(List.of(TestBroker.ID))
                .setLeader(TestBroker.ID));
        TestBroker.apply(broker, delta.apply(MetadataProvenance.EMPTY));
    }
}
