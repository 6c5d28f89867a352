package io.twinlog.core.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.core.link.EpochBands;
import io.twinlog.core.link.Position;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.Example;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

class LineageTest {
    /** A lineage from pairs of epoch and start offset. */
    static Lineage lineage(long start, long end, int... eras) {
        List<Lineage.Era> list = new ArrayList<>();
        for (int i = 0; i < eras.length; i += 2) {
            list.add(new Lineage.Era(eras[i], eras[i + 1]));
        }
        return new Lineage(start, end, list);
    }

    @Property(seed = "7", tries = 3000)
    void findsTheCommonPrefixAfterAnyUncleanElections(@ForAll long seed) {
        Random random = new Random(seed);
        List<List<Integer>> replicas = List.of(new ArrayList<>(), new ArrayList<>(), new ArrayList<>());
        for (int leaderEpoch = 0; leaderEpoch < 10; leaderEpoch++) {
            List<Integer> leader = replicas.get(random.nextInt(3));
            for (int n = random.nextInt(5); n > 0; n--) {
                leader.add(leaderEpoch);
            }
            List<Integer> copied = List.copyOf(leader.subList(0, random.nextInt(leader.size() + 1)));
            List<Integer> follower = replicas.get(random.nextInt(3));
            if (follower != leader && random.nextBoolean()) {
                follower.clear();
                follower.addAll(copied);
            }
        }
        List<Integer> one = replicas.get(0);
        List<Integer> other = replicas.get(1);
        int common = 0;
        while (common < Math.min(one.size(), other.size()) && one.get(common).equals(other.get(common))) {
            common++;
        }

        assertThat(of(one).sharedEnd(of(other))).isEqualTo(common);
    }

    @Example
    void anEpochThatCompactionHidFromTheCopyIsNoDivergence() {
        Lineage copy = lineage(0, 50, 1, 0, 3, 35);
        Lineage source = lineage(0, 80, 1, 0, 2, 10, 3, 30);

        assertThat(copy.sharedEnd(source)).isEqualTo(50);
    }

    @Example
    void anElectionWithoutRecordsIsNoDivergence() {
        assertThat(lineage(0, 50, 1, 0, 9, 50).sharedEnd(lineage(0, 80, 1, 0))).isEqualTo(50);
    }

    @Example
    void splitsAtABand() {
        Lineage log = lineage(0, 80, 4, 0, EpochBands.firstEpoch(1), 60);

        assertThat(log.position(log.startOfBand(1))).isEqualTo(new Position(60, 4));
        assertThat(log.belowBand(1)).isEqualTo(lineage(0, 60, 4, 0));
        assertThat(log.startOfBand(2)).isEqualTo(80);
    }

    private static Lineage of(List<Integer> epochOfEachRecord) {
        List<Lineage.Era> eras = epochOfEachRecord.stream()
                .distinct()
                .map(leaderEpoch -> new Lineage.Era(leaderEpoch, epochOfEachRecord.indexOf(leaderEpoch)))
                .toList();
        return new Lineage(0, epochOfEachRecord.size(), eras);
    }

    @Test
    void aCopyReachesAPlaceOnlyInTheSameHistoryOrALaterOne() {
        Position mark = new Position(130, 5);

        assertThat(Lineage.reaches(0, new Position(130, 5), mark)).isTrue();
        assertThat(Lineage.reaches(0, new Position(129, 5), mark)).isFalse();
        assertThat(Lineage.reaches(0, new Position(150, 4), mark))
                .as("a longer log of an earlier epoch")
                .isFalse();
        assertThat(Lineage.reaches(0, new Position(130, 4), mark)).isFalse();
        assertThat(Lineage.reaches(0, new Position(80, 6), mark))
                .as("one that followed an election")
                .isTrue();
        assertThat(Lineage.reaches(130, new Position(130, 4), mark))
                .as("the mark of an empty log")
                .isTrue();
        assertThat(Lineage.reaches(150, new Position(150, 4), mark)).isFalse();
    }
}
