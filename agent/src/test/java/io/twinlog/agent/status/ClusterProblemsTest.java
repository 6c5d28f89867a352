package io.twinlog.agent.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.agent.broker.TestBroker;
import io.twinlog.core.call.Store;
import io.twinlog.core.link.FailoverPolicy;
import io.twinlog.core.link.Link;
import io.twinlog.core.link.LinkMode;
import io.twinlog.core.link.LinkState;
import io.twinlog.core.link.Phase;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.apache.kafka.common.metadata.ConfigRecord;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.MetadataDelta;
import org.apache.kafka.image.MetadataImage;
import org.apache.kafka.image.MetadataProvenance;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterProblemsTest {
    @ParameterizedTest
    @CsvSource({"SYNC, 2, 2, true", "SYNC, 3, 2, false", "SYNC, 1, 1, false", "ASYNC, 2, 2, false"})
    void aTopicThatARestartWouldCloseToAcksOneIsNamed(LinkMode mode, int replicas, int leastInSync, boolean named) {
        var policy = new FailoverPolicy(FailoverPolicy.Mode.OFF, null, FailoverPolicy.LONGEST_LEASE_MS, mode, 0);
        Link link = new Link(TestBroker.mirrored("link").spec().with(policy), new LinkState(1, Phase.WRITING, 1));

        assertThat(ClusterProblems.of(viewOf(link, replicas), link, leastInSync))
                .filteredOn(problem -> problem.code().equals("no-spare-replica"))
                .allMatch(problem -> problem.text().contains("clicks") && !problem.blocking())
                .hasSize(named ? 1 : 0);
    }

    private static LinkView viewOf(Link link, int replicas) {
        MetadataDelta delta =
                new MetadataDelta.Builder().setImage(MetadataImage.EMPTY).build();
        new Store.CommitLink(link.at(), link, Map.of())
                .changes(Map.of())
                .forEach((key, value) -> delta.replay(new ConfigRecord()
                        .setResourceType(LinkView.STATE.type().id())
                        .setResourceName(LinkView.STATE.name())
                        .setName(key)
                        .setValue(value)));
        List<Integer> brokers = IntStream.range(0, replicas).boxed().toList();
        delta.replay(new TopicRecord().setName("clicks").setTopicId(TestBroker.TOPIC_ID));
        delta.replay(new PartitionRecord()
                .setTopicId(TestBroker.TOPIC_ID)
                .setReplicas(brokers)
                .setIsr(brokers)
                .setLeader(0));
        return TestBroker.view(delta.apply(MetadataProvenance.EMPTY));
    }
}
