package io.twinlog.core.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.TreeSet;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/**
 * Producers come and go on three clusters, which are linked in any order. No two running producers of a linked pair may
 * share an ID. The ranges and the note are the real ones; the steps of {@code link create} are modelled.
 */
class ProducerIdSimulationTest {
    private static final int SEEDS = 500;

    enum Weakening {
        NONE,
        /** No operator is asked. */
        NO_WORD,
        /** The counter alone tells of old IDs, although a refused command has moved it. */
        NO_NOTE,
        /** What was settled with one cluster counts for all. */
        SETTLED_WITH_ANY
    }

    @Test
    void linkedClustersShareNoRunningProducersId() {
        assertThat(seedsThatShare(Weakening.NONE)).isZero();
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void aWeakerRuleSharesOne(Weakening weakening) {
        assertThat(seedsThatShare(weakening)).isPositive();
    }

    private static long seedsThatShare(Weakening weakening) {
        return IntStream.range(0, SEEDS)
                .filter(seed -> shares(new Random(seed), weakening))
                .count();
    }

    private static boolean shares(Random random, Weakening weakening) {
        List<Cluster> clusters = Arrays.asList(new Cluster("a"), new Cluster("b"), new Cluster("c"));
        for (int step = 0; step < 30; step++) {
            Collections.shuffle(clusters, random);
            Cluster one = clusters.get(0);
            switch (random.nextInt(6)) {
                case 0 -> one.running.pollFirst();
                case 1, 2 -> link(one, clusters.get(1), random.nextBoolean(), weakening);
                default -> one.running.add(one.next++);
            }
            if (clusters.stream().anyMatch(Cluster::sharesAnId)) {
                return true;
            }
        }
        return false;
    }

    /** An operator who gives the word has stopped the old producers. */
    private static void link(Cluster writer, Cluster standby, boolean wordIfAsked, Weakening weakening) {
        standby.moveToOwnRange(weakening);
        boolean unsettled = standby.old()
                .filter(old -> weakening == Weakening.SETTLED_WITH_ANY
                        ? old.settledWith().isEmpty()
                        : old.mayMeet(writer.id))
                .isPresent();
        if (unsettled && writer.next > 0 && weakening != Weakening.NO_WORD) {
            if (!wordIfAsked) {
                return;
            }
            standby.running.removeIf(ProducerIdRanges::isShared);
        }
        standby.settleWith(writer);
        writer.moveToOwnRange(weakening);
        writer.settleWith(standby);
    }

    private static final class Cluster {
        final String id;
        final TreeSet<Long> running = new TreeSet<>();
        final List<Cluster> partners = new ArrayList<>();
        Optional<OldProducerIds> note = Optional.empty();
        long next;

        Cluster(String id) {
            this.id = id;
        }

        Optional<OldProducerIds> old() {
            return OldProducerIds.of(note, next);
        }

        void moveToOwnRange(Weakening weakening) {
            note = weakening == Weakening.NO_NOTE ? Optional.empty() : old();
            next = ProducerIdRanges.nextWhenLinked(id, next);
        }

        void settleWith(Cluster other) {
            note = note.map(old -> old.settled(other.id));
            partners.add(other);
        }

        boolean sharesAnId() {
            return partners.stream().anyMatch(other -> !Collections.disjoint(running, other.running));
        }
    }
}
