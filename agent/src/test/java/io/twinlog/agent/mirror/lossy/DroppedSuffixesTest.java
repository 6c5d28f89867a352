package io.twinlog.agent.mirror.lossy;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.agent.broker.LinkView;
import io.twinlog.core.link.Cuts;
import io.twinlog.core.link.Ending;
import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.PartitionId;
import io.twinlog.core.link.Position;
import io.twinlog.core.link.Positions;
import io.twinlog.core.mirror.Lineage;
import io.twinlog.core.mirror.Lineage.Era;
import io.twinlog.core.report.Event;
import io.twinlog.core.report.Suffix;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import org.apache.kafka.common.metadata.TopicRecord;
import org.apache.kafka.image.TopicsDelta;
import org.apache.kafka.image.TopicsImage;
import org.junit.jupiter.api.Test;

class DroppedSuffixesTest {
    private static final Position SUFFIX = new Position(10, 1);
    private static final PartitionId ID = new PartitionId(new UUID(1, 1), 0);

    @Test
    void anOldDiskHasTheSuffix() {
        assertThat(DroppedSuffixes.isStillIn(new Lineage(0, 20, List.of(new Era(1, 0))), SUFFIX))
                .isTrue();
    }

    @Test
    void aLogThatGotItBackFromALaterLeaderKeepsIt() {
        Lineage followed = new Lineage(0, 520, List.of(new Era(1, 0), new Era(5, 20)));
        assertThat(DroppedSuffixes.isStillIn(followed, SUFFIX)).isFalse();
    }

    @Test
    void aFailoversCutHoldsForEveryEarlierEpoch() {
        Position suffix = DroppedSuffixes.cutBy(new Cuts(2, Ending.LOSSY_FAILOVER, at(10, epoch(1)), Set.of()))
                .get(ID);

        assertThat(DroppedSuffixes.isStillIn(log(20, epoch(1) + 7), suffix)).isTrue();
        assertThat(DroppedSuffixes.isStillIn(log(20, epoch(2)), suffix)).isFalse();
    }

    @Test
    void aRejoinInTheHistoryHoldsForTheGenerationsBeforeIt() {
        TopicsDelta topics = new TopicsDelta(TopicsImage.EMPTY);
        topics.replay(new TopicRecord().setName("t").setTopicId(LinkView.kafkaId(ID.topic())));
        List<Suffix> ranges = List.of(new Suffix("t", 0, 10, 20), new Suffix("deleted", 0, 1, 2));
        Event rejoin = new Event("truncation-1", 0, "main", 2, "truncation", "", ranges, null);

        assertThat(DroppedSuffixes.droppedIn(rejoin, topics.apply())).isEqualTo(at(10, epoch(2) - 1));
    }

    @Test
    void foldedNotesStayFewAndLetNoSuffixBack() {
        List<Positions> folded = List.of();
        for (int generation = 1; generation <= 30; generation++) {
            List<Positions> notes = new ArrayList<>(folded);
            notes.add(at(100 * generation, epoch(generation)));
            folded = PastSuffixes.fold(notes);
        }

        assertThat(folded).hasSize(PastSuffixes.MOST).isEqualTo(PastSuffixes.fold(folded));
        for (int generation = 1; generation <= 30; generation++) {
            Lineage disk = log(100 * generation + 50, epoch(generation));
            assertThat(folded.stream()
                            .map(layer -> layer.get(ID))
                            .filter(suffix -> DroppedSuffixes.isStillIn(disk, suffix))
                            .mapToLong(Position::offset)
                            .min())
                    .hasValue(generation > 30 - PastSuffixes.MOST + 1 ? 100 * generation : 100);
        }
    }

    @Test
    void anIdlePartitionNeedsOnePlace() {
        assertThat(PastSuffixes.fold(List.of(at(10, epoch(1)), at(10, epoch(3)), at(40, epoch(2)))))
                .containsExactly(at(10, epoch(3)));
    }

    private static int epoch(int generation) {
        return EpochBands.firstEpoch(generation);
    }

    private static Positions at(long offset, int epoch) {
        return new Positions(Map.of(ID, new Position(offset, epoch)));
    }

    private static Lineage log(long end, int epoch) {
        return new Lineage(0, end, List.of(new Era(epoch, 0)));
    }
}
