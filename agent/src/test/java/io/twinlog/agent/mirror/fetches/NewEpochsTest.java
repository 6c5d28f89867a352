package io.twinlog.agent.mirror.fetches;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.apache.kafka.common.TopicIdPartition;
import org.apache.kafka.common.TopicPartition;
import org.apache.kafka.common.Uuid;
import org.apache.kafka.common.metadata.PartitionRecord;
import org.apache.kafka.common.requests.FetchRequest.PartitionData;
import org.apache.kafka.metadata.PartitionRegistration;
import org.apache.kafka.server.storage.log.FetchIsolation;
import org.apache.kafka.server.storage.log.FetchParams;
import org.junit.jupiter.api.Test;
import scala.Tuple2;
import scala.jdk.javaapi.CollectionConverters;

class NewEpochsTest {
    private static final TopicPartition RAISED = new TopicPartition("pay", 0);
    private static final TopicPartition OTHER = new TopicPartition("pay", 1);
    private static final PartitionRegistration STATE = new PartitionRegistration(new PartitionRecord()
            .setReplicas(List.of(1, 2, 3))
            .setIsr(List.of(1, 2))
            .setLeader(1)
            .setLeaderEpoch(7));

    private long nowMs;
    private final NewEpochs epochs = new NewEpochs(() -> TimeUnit.MILLISECONDS.toNanos(nowMs), Runnable::run);

    @Test
    void aFollowerThatIsEarlyTriesAgainSoonAndThenEverLessOften() {
        epochs.follows(RAISED, STATE);
        CompletableFuture<Boolean> woken = new CompletableFuture<>();

        assertThat(epochs.delayMs(List.of(RAISED), 1000, () -> woken.complete(true)))
                .isEqualTo(10);
        assertThat(woken).succeedsWithin(1, TimeUnit.MINUTES);
        assertThat(epochs.delayMs(List.of(OTHER), 1000, () -> {})).isEqualTo(1000);
        nowMs = 600;
        assertThat(epochs.delayMs(List.of(RAISED), 1000, () -> {})).isEqualTo(100);
        nowMs = 4000;
        assertThat(epochs.delayMs(List.of(RAISED), 1000, () -> {})).isEqualTo(1000);
    }

    @Test
    void aLateFollowersFetchWaitsBrieflyUntilItHasTheNewEpoch() {
        epochs.leads(RAISED, STATE);

        assertThat(waitMs(3, OTHER, 0)).as("one that is out of sync").isEqualTo(500);
        assertThat(waitMs(2, OTHER, 0)).isEqualTo(10);
        assertThat(waitMs(2, RAISED, 6)).isEqualTo(10);
        assertThat(waitMs(2, RAISED, 7)).isEqualTo(500);
        assertThat(waitMs(2, OTHER, 0)).isEqualTo(500);
    }

    @Test
    void aFollowerThatNeverComesIsLeftToKafka() {
        epochs.leads(RAISED, STATE);
        nowMs = 4000;

        assertThat(waitMs(2, OTHER, 0)).isEqualTo(500);
    }

    private long waitMs(int follower, TopicPartition name, int epoch) {
        var fetch = new FetchParams(follower, 0, 500, 1, 100, FetchIsolation.LOG_END, Optional.empty());
        var asked = new Tuple2<>(
                new TopicIdPartition(Uuid.ZERO_UUID, name),
                new PartitionData(Uuid.ZERO_UUID, 0, 0, 100, Optional.of(epoch)));
        return epochs.shortened(fetch, CollectionConverters.asScala(List.of(asked))).maxWaitMs;
    }
}
