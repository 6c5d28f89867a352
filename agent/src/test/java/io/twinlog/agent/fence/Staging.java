package io.twinlog.agent.fence;

import io.twinlog.agent.broker.TestBroker;
import java.util.List;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.common.requests.AbstractRequest;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataProvenance;
import org.apache.kafka.network.Request;

/** Topics and requests for a {@link FencedWriter}. */
public final class Staging {
    private Staging() {}

    /** Shows a topic of one partition in the metadata, led by that broker. */
    public static void lead(FencedWriter writer, String topic, int leaderEpoch) {
        MetadataDelta delta = new MetadataDelta.Builder()
                .setImage(writer.node.broker.view().image())
                .build();
        delta.replay(new TopicRecord().setName(topic).setTopicId(TestBroker.TOPIC_ID));
        delta.replay(new PartitionRecord()
                .setTopicId(TestBroker.TOPIC_ID)
                .setPartitionId(0)
                .setReplicas(List.of(TestBroker.ID))
                .setIsr(List.of(TestBroker.ID))
                .setLeader(TestBroker.ID)
                .setLeaderEpoch(leaderEpoch));
        TestBroker.apply(writer.node.broker, delta.apply(MetadataProvenance.EMPTY));
    }

    public static Request direct(AbstractRequest body) {
        return FencedWriter.request(FencedWriter.DIRECT, body);
    }
}
