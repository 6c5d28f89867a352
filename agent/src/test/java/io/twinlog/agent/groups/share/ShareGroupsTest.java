package io.twinlog.agent.groups.share;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.agent.broker.TestBroker;
import io.twinlog.agent.fence.FencedWriter;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.NameFilter;
import java.nio.file.Path;
import java.util.Map;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.errors.OffsetNotAvailableException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ShareGroupsTest {
    private static final TopicIdPartition PARTITION = new TopicIdPartition(TestBroker.TOPIC_ID, TestBroker.PARTITION);
    private static final long STORED = 7;

    @Test
    void aLeaderLoadsNoStateUntilTheRejoinHasTruncatedItsLog(@TempDir Path folder) throws Exception {
        FencedWriter writer = new FencedWriter(folder, NameFilter.ALL, Map.of());
        try {
            writer.node.broker.provide(ShareGroups.class, new ShareGroups(writer.node.broker, (link, group) -> null));
            var log = writer.node.host(TestBroker.ledBy(TestBroker.ID, 0)).localLogOrException();
            writer.rejoin();

            assertThatThrownBy(ShareGroupsTest::load).isInstanceOf(OffsetNotAvailableException.class);

            log.assignEpochStartOffset(EpochBands.firstEpoch(1), 0);

            assertThat(load()).isEqualTo(STORED);
        } finally {
            writer.node.stop();
        }
    }

    private static long load() {
        return ShareGroups.begin(new Object(), "queue", PARTITION, STORED, STORED);
    }
}
